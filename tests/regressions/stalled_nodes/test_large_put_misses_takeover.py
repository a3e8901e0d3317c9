"""A client that writes only large values cannot reach the preferred writer.

Its puts end before a connection attempt times out, so the unanswered probes must start the takeover.
With --control the preferred writer is stopped.
"""

import os

from regressions.harness.network_faults import CLIENT_GROUP_ID, block_connections, enable_firewall
from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

ADDRESS = "lab-00:data/key"


def test_large_put_misses_takeover(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--first-lab-nodes", 2) as pool:
        enable_firewall(pool)
        pool.start_all()
        pool.run_checked("namespace", "create", "data")
        pool.save_value(ADDRESS, "before")
        writer = pool.locate_key(ADDRESS)["writer"]
        block_connections(pool, [CLIENT_GROUP_ID], [writer])
        if is_control:
            pool.stop_node(writer)
        value = os.urandom(50_000).hex()
        is_writable = lambda: pool.put_value(ADDRESS, value, group_id=CLIENT_GROUP_ID, timeout="4s").returncode == 0
        assert measure_wait(is_writable, 60) is not None, "the other node did not take over"
