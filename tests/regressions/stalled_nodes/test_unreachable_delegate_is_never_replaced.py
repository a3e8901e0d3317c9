"""The owner's first node reaches no replica, and a client cannot reach its delegate. The third node must take over.

`--control` stops the first node before the client's puts, so that it redirects nothing.
"""

import pytest

from regressions.harness.disk_faults import delay_log_syncs
from regressions.harness.network_faults import CLIENT_GROUP_ID, block_connections, enable_firewall, partition_nodes
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require_within

ADDRESS = "lab-00:data/key"


def find_writer(pool):
    pool.save_value(ADDRESS, "before")
    return pool.locate_key(ADDRESS)["writer"]


def start_with_delegate(pool):
    """Returns the first node and its delegate."""
    enable_firewall(pool)
    pool.start_all()
    pool.run_checked("namespace", "create", "data")
    first_node = find_writer(pool)
    partition_nodes(pool, [first_node], [node for node in pool.nodes if not node.startswith("lab-00")])
    require_within(lambda: find_writer(pool) != first_node, 60, "the delegation")
    return first_node, find_writer(pool)


def test_unreachable_delegate_is_never_replaced(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--first-lab-nodes=3", timeout="60s") as pool:
        first_node, delegate = start_with_delegate(pool)
        if is_control:
            pool.stop_node(first_node)
        block_connections(pool, [CLIENT_GROUP_ID], [delegate])
        result = pool.put_value(ADDRESS, "after", group_id=CLIENT_GROUP_ID, timeout="45s")
        assert result.returncode == 0, f"expected a saved put, got {describe_result(result)}"


@pytest.mark.xfail(strict=False, reason="the first node keeps renewing its delegate, which deposes the third node")
def test_delegate_and_successor_alternate(is_control):
    """The first node reaches only its delegate, and the client only the third node. `--control` connects those nodes."""
    with Pool("--labs=6", "--nodes-per-lab=1", "--first-lab-nodes=3", timeout="60s") as pool:
        first_node, delegate = start_with_delegate(pool)
        (third_node,) = set(pool.list_lab_nodes("lab-00")) - {first_node, delegate}
        if not is_control:
            partition_nodes(pool, [first_node], [third_node])
        for node in pool.nodes:
            delay_log_syncs(pool, node, 0.4)
        pool.save_value(ADDRESS, "before")
        block_connections(pool, [CLIENT_GROUP_ID], [delegate, first_node])
        for _ in range(8):
            result = pool.put_value(ADDRESS, "after", group_id=CLIENT_GROUP_ID, timeout="15s")
            assert result.returncode == 0, f"expected a saved put, got {describe_result(result)}"
