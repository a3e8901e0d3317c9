"""One process syncs four files of 12 MiB over a lab uplink of 20 Mbit/s, while others put one byte at a time.

All of them use the default timeout and one shard. The control has 500 Mbit/s.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from regressions.harness.network_faults import limit_lab_bandwidth
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result


def test_upload_blocks_small_puts(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1") as pool, ThreadPoolExecutor() as executor:
        limit_lab_bandwidth(pool, "lab-00", 500 if is_control else 20)
        pool.start_all()
        pool.run_checked("namespace", "create", "data")
        (pool.root / "source").mkdir()
        for index in range(4):
            pool.write_file(f"source/{index}", os.urandom(12 << 20))
        upload = executor.submit(pool.run_command, "sync", pool.root / "source", "lab-00:data/files")
        while not upload.done():
            result = pool.put_value("lab-00:data/note", "1")
            assert result.returncode == 0, f"expected a saved put of one byte, got {describe_result(result)}"
        assert upload.result().returncode == 0, f"expected four saved files, got {describe_result(upload.result())}"
