"""A shard splits while an honest replica is full, so that the replica never gets the successors' base. It must fail no audit.

The control has no disk limit.
"""

import os
import time

import jesper

from regressions.harness.disk_faults import set_disk_limit
from regressions.harness.pool import Pool
from regressions.harness.support import require_within, wait_until

LIMITS = ["audit_interval_ms=300", "repair_grace_ms=10000", "split_byte_count=20000000"]
# An unanswered challenge fails after 60 s.
OBSERVATION_SECONDS = 80


def test_full_replica_fails_audit_after_split(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, *(f"--limit={limit}" for limit in LIMITS)) as pool:
        full_node = pool.nodes[-1]
        if not is_control:
            set_disk_limit(pool, full_node, 5_000_000)
        pool.start_all()
        client = jesper.Client(str(pool.get_config()), timeout=30)
        client.create_namespace("data", shared=True)
        # Otherwise a challenge from before the split would pass on what it knows of the full disk.
        pool.stop_node(full_node)
        for index in range(30):
            client.put(f"lab-00:data/key-{index}", os.urandom(900_000))
        require_within(lambda: pool.get_status()["shard_count"] > 6, 60, "the split")
        time.sleep(15)
        pool.start_node(full_node)
        wait_until(lambda: pool.list_problems("failed_audit"), OBSERVATION_SECONDS, 2)
        assert not pool.list_problems("failed_audit")
