"""A lab's three directory nodes lose their route to the other labs. Its other nodes still reach the whole pool, and
must keep their leases, as they do when the directory nodes are down.

Two other replicas of the shard are down, so it needs the replica in that lab. With `--control` the directory nodes are killed.
"""

import time

import pytest

from regressions.harness.host_pool import HostPool
from regressions.harness.support import HarnessError, measure_wait, require

LEASE_SECONDS = 15


def find_shard(pool):
    """Returns an owner, and its shard's replica in lab-00 that is not one of that lab's three directory nodes."""
    for lab in [f"lab-0{index}" for index in range(1, 6)]:
        location = pool.query_json("locate", f"{lab}:raw/key", lab=lab, timeout="20s")[0]
        for node in set(location["replicas"]) & set(pool.list_lab_nodes("lab-00")[3:]):
            return lab, node, location["replicas"]
    raise HarnessError("every replica in lab-00 is a directory node")


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="a node keeps asking its own directory nodes, which have no lease", strict=False)
def test_empty_lease_answer_stops_replicas(is_control):
    arguments = ["--limit", f"repair_grace_ms={LEASE_SECONDS * 1000}"]
    with HostPool(8, other_node_count=3, arguments=arguments) as pool:
        pool.start_all()
        owner, replica, replicas = find_shard(pool)
        pool.run_checked("namespace", "create", "raw", "--shared", lab=owner, timeout="20s")
        directory_nodes, other_lab_nodes = pool.list_lab_nodes("lab-00")[:3], pool.nodes[8:]
        if is_control:
            for node in directory_nodes:
                pool.stop_node(node)
        else:
            pool.drop_packets(directory_nodes, other_lab_nodes)
            pool.drop_packets(other_lab_nodes, directory_nodes)
        time.sleep(LEASE_SECONDS + 10)
        require((pool.locate_key(f"{owner}:raw/key")["replicas"] == replicas), "the shard has moved")
        for node in [node for node in replicas if node != replica][:2]:
            pool.stop_node(node)
        put = lambda: pool.run_command("put", "-", f"{owner}:raw/key", input_text="v1", lab=owner, timeout="4s")
        seconds = measure_wait(lambda: put().returncode == 0, 10)
        warned_nodes = [node for node in pool.list_lab_nodes("lab-00")[3:] if "join no quorums" in pool.read_log(node)]
        print(f"the put succeeded after {seconds} s; nodes without a lease: {warned_nodes}")
        assert (seconds is not None) and not (warned_nodes), (
            f"expected {replica}, which reaches 15 of 18 directory nodes, to vote; got no lease on {warned_nodes}, "
            f"and {put().stderr[:300]!r}"
        )
