"""A client next to its lab's writer puts 30 MB with the default timeout. The lab's link to other labs has 50 Mbit/s.

A large value must need no longer timeout on a slow link. With --control the link has 500 Mbit/s.
"""

import os
import time

from regressions.harness.network_faults import limit_lab_bandwidth
from regressions.harness.pool import Pool


def check_put(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1) as pool:
        limit_lab_bandwidth(pool, "lab-00", 500 if is_control else 50)
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        (pool.root / "value").write_bytes(os.urandom(30_000_000))
        started_at = time.monotonic()
        result = pool.run_command("put", pool.root / "value", "lab-00:data/value")
        if result.returncode == 0:
            return None
        print(result.stderr.strip()[:300])
        return f"expected a saved put after about 25 s; got exit code {result.returncode} after {time.monotonic() - started_at:.0f} s"


def test_large_put_fails_on_slow_uplink(is_control):
    violation = check_put(is_control)
    assert not violation, violation
