"""Old versions of one key hold most of the nodes' disk limits, and a `snapshot create` reaches the limit and is refused.
That command has ended, so retention must still remove the expired versions.

With `--control`, a put reaches the limit instead.
"""

import os
import time

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until

RETENTION_SECONDS, SMALL_KEY_COUNT, VERSION_COUNT = 40, 12_000, 40
LARGE_ADDRESS = "lab-00:raw/table"


def put_large_value(pool):
    path = pool.directory / "table"
    path.write_bytes(os.urandom(900_000))
    return pool.run_command("put", path, LARGE_ADDRESS).returncode == 0


def create_snapshot(pool, name):
    return pool.run_command("snapshot", "create", name, timeout="5s").returncode == 0


def count_retained_versions(pool):
    return sum(version["state"] == "live" for version in pool.query_json("history", LARGE_ADDRESS, timeout="10s"))


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="a refused snapshot is not aborted", strict=False)
def test_refused_snapshot_suspends_retention(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--disk-limit", "60MB", timeout="3s") as pool:
        pool.start_all()
        pool.run_checked(
            "namespace", "create", "raw", "--shared", "--retention", f"{RETENTION_SECONDS}s", timeout="20s"
        )
        (source_directory := pool.directory / "samples").mkdir()
        for index in range(SMALL_KEY_COUNT):
            (source_directory / f"{index:05}").write_text(str(index))
        pool.run_checked("sync", source_directory, "lab-00:raw/samples", timeout="20s")
        start = time.monotonic()
        for _ in range(VERSION_COUNT):
            require(put_large_value(pool), "the disks are full before the first snapshot")
        for index in range(100):
            if not (put_large_value(pool) if is_control else create_snapshot(pool, f"nightly-{index}")):
                break
        version_count = count_retained_versions(pool)
        require(
            (time.monotonic() - start <= RETENTION_SECONDS - 5), "the disks did not fill within the retention period"
        )
        print(f"write {index} is refused; unfinished uploads: {pool.run_command('ls', 'lab-00:_uploads').stdout[:200]}")
        if wait_until(lambda: count_retained_versions(pool) < version_count / 2, 2 * RETENTION_SECONDS + 10, 2):
            return
        result = pool.run_command("gc", timeout="10s")
        problems = [problem.get("kind") for problem in pool.get_status().get("problems", [])]
        raise AssertionError(
            f"expected retention to remove the expired versions. After {time.monotonic() - start:.0f} s, "
            f"{count_retained_versions(pool)} of {version_count} remain; a put succeeds: {put_large_value(pool)}; "
            f"status names {sorted(set(problems))}; gc exits with {result.returncode}: {result.stderr[:200]}"
        )
