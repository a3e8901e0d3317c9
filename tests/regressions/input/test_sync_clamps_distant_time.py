"""`sync` must copy a modification time that both file systems can store, or report that it did not.

The time is in the year 9999. With --control it is in 2500.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from regressions.harness.pool import Pool


def check_modification_time(directory, is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", timeout="3s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", timeout="20s")
        mount_point = directory / "mount"
        mount_point.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "none", mount_point], check=True)
        pool.mounts.append(mount_point)
        (mount_point / "source").mkdir()
        (mount_point / "source/a").write_text("1")
        expected_seconds = 16_725_225_600 if is_control else 253_402_300_799
        os.utime(mount_point / "source/a", (expected_seconds, expected_seconds))
        for endpoints in [(mount_point / "source", "lab-00:raw/scans"), ("lab-00:raw/scans", mount_point / "copy")]:
            result = pool.run_command("sync", *endpoints, timeout="20s")
            if result.returncode not in (0, 1):
                raise RuntimeError(result.stderr)
            if result.stderr and not is_control:
                return print("reported:", result.stderr.strip())
        actual_seconds = (mount_point / "copy/a").stat().st_mtime_ns // 10**9
        if actual_seconds != expected_seconds:
            return (
                f"expected the modification time {expected_seconds} or a warning; got {actual_seconds} and exit code 0"
            )


def test_sync_clamps_distant_time(is_control):
    violation = check_modification_time(Path(tempfile.mkdtemp()), is_control)
    assert not violation, violation
