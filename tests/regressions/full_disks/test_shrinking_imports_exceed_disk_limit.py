"""A nearly full replica is down while old values are purged and new ones are saved. After its restart, it must stay near its disk limit.

The control purges nothing.
"""

import os
import signal
import time

from regressions.harness.disk_faults import set_disk_limit
from regressions.harness.pool import Pool
from regressions.harness.support import MIB, write_files

DISK_LIMIT_BYTES = 64_000_000


def check_scenario(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--limit=split_record_count=12") as pool:
        node = pool.nodes[-1]
        set_disk_limit(pool, node, DISK_LIMIT_BYTES)
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")

        def upload_files(prefix, file_count, value_bytes):
            write_files(pool.root / prefix, {f"{index:03}": os.urandom(value_bytes) for index in range(file_count)})
            pool.run_checked("sync", pool.root / prefix, f"lab-00:data/{prefix}/", timeout="60s")

        upload_files("large", 120, 500_000)
        time.sleep(10)
        pool.stop_node(node, signal.SIGTERM)
        if not is_control:
            pool.run_checked("rm", "--recursive", "--purge", "lab-00:data/large")
        upload_files("large", 120, 450_000)
        time.sleep(13)
        pool.start_node(node)
        for _ in range(80):
            time.sleep(0.25)
            disk_bytes = pool.get_metrics(node).get("disk_bytes", 0)
            if disk_bytes > DISK_LIMIT_BYTES + 20 * MIB:
                return f"disk_bytes reached {disk_bytes:.0f} under a limit of {DISK_LIMIT_BYTES}"


def test_shrinking_imports_exceed_disk_limit(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
