"""One replica is full and lags in many shards. The idle pool must not keep transferring data.

The control has no disk limit.
"""

import os
import time

from regressions.harness.disk_faults import set_disk_limit
from regressions.harness.pool import Pool
from regressions.harness.support import MIB, write_files


def read_loopback_bytes():
    return next(int(line.split(":")[1].split()[0]) for line in open("/proc/net/dev") if "lo:" in line)


def check_scenario(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--limit=split_record_count=8") as pool:
        if not is_control:
            set_disk_limit(pool, pool.nodes[-1], 4 * MIB)
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        for value_bytes in (10, 500_000):
            write_files(pool.root / "input", {f"{index:03}": os.urandom(value_bytes) for index in range(160)})
            pool.run_checked("sync", pool.root / "input", "lab-00:data/", timeout="60s")
            time.sleep(15)
        print(pool.get_status().get("copy_counts"))
        for _ in range(4):
            start_bytes = read_loopback_bytes()
            time.sleep(10)
            bytes_per_second = (read_loopback_bytes() - start_bytes) / 10
            if bytes_per_second < 15e6:
                return None
        return f"the idle pool transfers {bytes_per_second / 1e6:.1f} MB/s"


def test_full_replica_polls_saturate_link(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
