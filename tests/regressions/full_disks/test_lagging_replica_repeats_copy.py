"""A replica has space for half of what it lacks. It must not copy and erase that half again and again.

In the control, everything fits.
"""

import os
import time

import jesper

from regressions.harness.disk_faults import set_disk_limit
from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

DISK_LIMIT_BYTES = 20_000_000
OBSERVATION_SECONDS = 40


def test_lagging_replica_repeats_copy(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1) as pool:
        node = pool.nodes[-1]
        set_disk_limit(pool, node, DISK_LIMIT_BYTES)
        pool.start_all()
        client = jesper.Client(str(pool.get_config()), timeout=30)
        client.create_namespace("data", shared=True)
        pool.stop_node(node)
        for index in range(10 if is_control else 45):
            client.put(f"lab-00:data/{index}", os.urandom(900_000))
        pool.start_node(node)
        time.sleep(OBSERVATION_SECONDS)
        assert pool.get_metrics(node)["transferred_bytes_total"] < 3 * DISK_LIMIT_BYTES
        assert is_control or wait_until(lambda: pool.list_problems("disk_full"), 30, 1)
