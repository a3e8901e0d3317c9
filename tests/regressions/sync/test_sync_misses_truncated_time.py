"""An upload must save a modification time that a program has truncated. `--control` also changes its seconds."""

import os

from regressions.harness.pool import Pool
from regressions.harness.support import write_files


def test_sync_misses_truncated_time(is_control):
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        write_files(pool.root / "source", {"a": "value"})
        for expected_ns in [1_700_000_000_123_456_789, (1_700_000_000 + is_control) * 10**9]:
            os.utime(pool.root / "source/a", ns=(expected_ns, expected_ns))
            pool.run_checked("sync", pool.root / "source", "lab-00:raw/run")
            (row,) = pool.query_checked("stat", "lab-00:raw/run/a")
            assert int(row["attributes"]["mtime-ns"]) == expected_ns
