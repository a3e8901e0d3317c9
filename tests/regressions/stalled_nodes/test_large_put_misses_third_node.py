"""A client cannot reach the writer, and the owner's second node reaches no replica. The third must take over.

`--control` writes 10 bytes instead of 1 MB.
"""

import os
import time

from regressions.harness.network_faults import CLIENT_GROUP_ID, block_connections, enable_firewall, partition_nodes
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result

ADDRESS = "lab-00:data/key"


def test_large_put_misses_third_node(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--first-lab-nodes=3", timeout="60s") as pool:
        enable_firewall(pool)
        pool.start_all()
        pool.run_checked("namespace", "create", "data")
        first_node, second_node = pool.find_successor(ADDRESS)
        pool.save_value(ADDRESS, "before")
        partition_nodes(pool, [second_node], [node for node in pool.nodes if not node.startswith("lab-00")])
        time.sleep(3)  # The second node detects the partition.
        block_connections(pool, [CLIENT_GROUP_ID], [first_node])
        value = os.urandom(5 if is_control else 500_000).hex()
        for _ in range(4):
            if (result := pool.put_value(ADDRESS, value, group_id=CLIENT_GROUP_ID, timeout=None)).returncode == 0:
                break
        assert result.returncode == 0, f"expected one of 4 puts to be saved; the last gave {describe_result(result)}"
