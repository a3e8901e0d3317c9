"""Clients cannot reach the preferred writer, which the owner's other node and all replicas still hear from.

The other node must take over. With --control the preferred writer is stopped.
"""

from regressions.harness.network_faults import CLIENT_GROUP_ID, block_connections, enable_firewall
from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

ADDRESS = "lab-00:data/key"


def test_client_cut_from_writer(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--first-lab-nodes", 2) as pool:
        enable_firewall(pool)
        pool.start_all()
        pool.run_checked("namespace", "create", "data")
        pool.save_value(ADDRESS, "before", group_id=CLIENT_GROUP_ID)
        node = pool.locate_key(ADDRESS)["writer"]
        block_connections(pool, [CLIENT_GROUP_ID], [node])
        if is_control:
            pool.stop_node(node)
        is_writable = lambda: pool.put_value(ADDRESS, "after", group_id=CLIENT_GROUP_ID).returncode == 0
        for _ in range(3):
            assert measure_wait(is_writable, 60) is not None, "the other node did not take over"
