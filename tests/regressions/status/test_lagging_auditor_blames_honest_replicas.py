"""A full replica misses a purge. It must not fail the audits of the honest replicas that have applied it.

The control deletes the key without a purge.
"""

import os

from regressions.harness.disk_faults import set_disk_limit
from regressions.harness.pool import Pool
from regressions.harness.support import MIB, wait_until

# An unanswered challenge fails after 60 s.
OBSERVATION_SECONDS = 90


def test_lagging_auditor_blames_honest_replicas(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--limit=repair_grace_ms=5000", "--limit=audit_interval_ms=200") as pool:
        set_disk_limit(pool, pool.nodes[-1], 4 * MIB)
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        for index in range(10):
            pool.run_checked("put", "-", f"lab-00:data/{index}", input_bytes=os.urandom(900_000))
        pool.run_checked("rm", "lab-00:data/0", *([] if is_control else ["--purge"]))
        wait_until(lambda: pool.list_problems("failed_audit"), OBSERVATION_SECONDS, 2)
        assert not pool.list_problems("failed_audit")
