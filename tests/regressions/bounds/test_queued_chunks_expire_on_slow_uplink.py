"""A client next to its lab's writer puts 24 MB with the default timeout, over a lab link of 20 Mbit/s.

The control has 200 Mbit/s.
"""

import os

from regressions.harness.network_faults import limit_lab_bandwidth
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result


def test_queued_chunks_expire_on_slow_uplink(is_control):
    with Pool() as pool:
        limit_lab_bandwidth(pool, "lab-00", 200 if is_control else 20)
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        result = pool.run_command("put", pool.write_file("value", os.urandom(24_000_000)), "lab-00:data/value")
        assert result.returncode == 0, describe_result(result)
