"""A namespace with a retention period fills the nodes' disk limits with old versions of one key. When those expire,
retention must remove them, so that puts succeed again.

The trigger is 200 keys that sort earlier, each with one replaced value of a few bytes. `--control` writes them only once.
"""

import os
import time

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until

RETENTION_SECONDS = 40
SMALL_KEY_COUNT = 200
LARGE_ADDRESS = "lab-00:raw/table"


def sync_small_files(pool, text):
    directory = pool.directory / "status"
    directory.mkdir(exist_ok=True)
    for index in range(SMALL_KEY_COUNT):
        (directory / f"{index:03}").write_text(text)
    pool.run_checked("sync", directory, "lab-00:raw/status", timeout="20s")


def put_large_value(pool):
    path = pool.directory / "table"
    path.write_bytes(os.urandom(900_000))
    return pool.run_command("put", path, LARGE_ADDRESS).returncode == 0


def count_retained_versions(pool):
    return sum(version["state"] == "live" for version in pool.query_json("history", LARGE_ADDRESS, timeout="10s"))


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="a refused expiry of small values ends the pass", strict=False)
def test_full_disk_stops_retention(is_control):
    layout = ["--labs", "6", "--nodes-per-lab", "1", "--disk-limit", "40MB"]
    with Pool(*layout, timeout="3s") as pool:
        pool.start_all()
        pool.run_checked(
            "namespace", "create", "raw", "--shared", "--retention", f"{RETENTION_SECONDS}s", timeout="20s"
        )
        sync_small_files(pool, "running")
        start = time.monotonic()
        if not is_control:
            sync_small_files(pool, "finished")
        require(
            wait_until(lambda: not put_large_value(pool), RETENTION_SECONDS - 12, 0),
            "the disks did not fill within the retention period",
        )
        # Smaller puts use the rest of the space.
        wait_until(lambda: pool.run_command("put", "-", LARGE_ADDRESS, input_text="v" * 30_000).returncode != 0, 10, 0)
        version_count = count_retained_versions(pool)
        print(
            f"the disks are full after {time.monotonic() - start:.0f} s, with {version_count} versions of {LARGE_ADDRESS}"
        )
        time.sleep(RETENTION_SECONDS + 5)
        for _ in range(3):
            result = pool.run_command("gc", timeout="10s")
            if wait_until(lambda: put_large_value(pool), 15, 1):
                return
        raise AssertionError(
            f"expected retention to free the expired versions and puts to succeed. {time.monotonic() - start:.0f} s after the "
            f"first put, {count_retained_versions(pool)} of {version_count} versions remain and puts are refused. "
            f"gc exits with {result.returncode}: {result.stderr[:250]}"
        )
