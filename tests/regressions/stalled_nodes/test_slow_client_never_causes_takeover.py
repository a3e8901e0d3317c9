"""A client with an uplink of 1 Mbit/s cannot reach the writer. The owner's two other nodes are healthy.

Each redirect of its put of 1 MB costs an upload of 8.5 s. `--control` writes 300 kB.
"""

import os

from regressions.harness.network_faults import CLIENT_GROUP_ID, block_connections, enable_firewall, limit_client_uplink
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result

ADDRESS = "lab-00:data/key"


def test_slow_client_never_causes_takeover(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--first-lab-nodes=3", timeout="60s") as pool:
        enable_firewall(pool)
        pool.start_all()
        pool.run_checked("namespace", "create", "data")
        pool.save_value(ADDRESS, "before")
        limit_client_uplink(megabits_per_second=1, queue_bytes=100_000)
        block_connections(pool, [CLIENT_GROUP_ID], [pool.locate_key(ADDRESS)["writer"]])
        value = os.urandom(150_000 if is_control else 500_000).hex()
        result = pool.put_value(ADDRESS, value, group_id=CLIENT_GROUP_ID)
        assert result.returncode == 0, f"expected a saved put, got {describe_result(result)}"
