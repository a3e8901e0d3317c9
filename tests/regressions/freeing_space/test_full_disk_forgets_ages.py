"""Old versions of one key fill the nodes' disk limits. Shortly before they expire, the whole pool restarts. Retention
may be late only by the outage and its own interval. With `--control` the disks do not fill.
"""

import os
import signal
import time

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until

RETENTION_SECONDS, RESTART_SECONDS, TOLERANCE_SECONDS = 80, 65, 25
ADDRESS = "lab-00:raw/table"


def put_value(pool, byte_count):
    return pool.run_command("put", "-", ADDRESS, input_text=os.urandom(byte_count // 2).hex()).returncode == 0


def count_removed_versions(pool):
    return sum(version.get("state", "live") != "live" for version in pool.query_json("history", ADDRESS, timeout="10s"))


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="a full disk stores no ages", strict=False)
def test_full_disk_forgets_ages(is_control):
    layout = ["--labs", "6", "--nodes-per-lab", "1", "--disk-limit", "400MB" if is_control else "40MB"]
    with Pool(*layout, timeout="3s") as pool:
        pool.start_all()
        pool.run_checked(
            "namespace", "create", "raw", "--shared", "--retention", f"{RETENTION_SECONDS}s", timeout="20s"
        )
        start = time.monotonic()
        for byte_count in (900_000, 30_000, 500):
            is_full = any(not put_value(pool, byte_count) for _ in range(40 if is_control else 2000))
        require(
            ((is_full != is_control) and (time.monotonic() - start <= 30)),
            f"is_full is {is_full} after {time.monotonic() - start:.0f} s",
        )
        # The application keeps writing, which takes any space that remains or is freed.
        while time.monotonic() < start + RESTART_SECONDS - 4:
            if put_value(pool, 2) and is_control:
                time.sleep(1)
        time.sleep(max(0, start + RESTART_SECONDS - time.monotonic()))
        print("disk_full:", [pool.get_metrics(node).get("disk_full") for node in pool.nodes])
        for node in pool.nodes:
            pool.stop_node(node, signal.SIGTERM)
        for node in pool.nodes:
            pool.start_node(node)
        require(
            wait_until(lambda: pool.run_command("stat", ADDRESS).returncode == 0, 30),
            "the key is unreadable 30 s after the restart",
        )
        outage_seconds = time.monotonic() - start - RESTART_SECONDS
        is_removed = wait_until(lambda: count_removed_versions(pool) > 0, 110, 1)
        elapsed_seconds, max_seconds = time.monotonic() - start, RETENTION_SECONDS + outage_seconds + TOLERANCE_SECONDS
        print(
            f"the restart took {outage_seconds:.0f} s; a version is removed: {is_removed}, after {elapsed_seconds:.0f} s"
        )
        assert elapsed_seconds <= max_seconds, (
            f"expected the first removal within {max_seconds:.0f} s for a period of {RETENTION_SECONDS} s, got {elapsed_seconds:.0f} s"
        )
