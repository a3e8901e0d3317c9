"""Old versions of one key fill the nodes' disk limits. The manual's remedy, setting a retention period, must be accepted
and must free them. With `--control` the period is set while the disks have space.
"""

import os

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until

ADDRESS = "lab-00:raw/table"


def put_value(pool, byte_count):
    path = pool.directory / "table"
    path.write_bytes(os.urandom(byte_count))
    return pool.run_command("put", path, ADDRESS, timeout="2s").returncode == 0


@pytest.mark.xfail(reason="a full disk refuses the namespace's settings")
def test_full_disk_refuses_retention_period(is_control):
    layout = ["--labs", "6", "--nodes-per-lab", "1", "--disk-limit", "20MB"]
    with Pool(*layout, timeout="3s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared", timeout="20s")
        for _ in range(10):
            put_value(pool, 900_000)
        require(
            (is_control or wait_until(lambda: not put_value(pool, 900_000), 60, 0)),
            "puts succeed beyond the disk limit",
        )
        results = []

        def set_retention_period():
            results.append(pool.run_command("namespace", "retention", "raw", "1s", timeout="10s"))
            return results[-1].returncode == 0

        if not wait_until(set_retention_period, 30, 1):
            problems = [problem for problem in pool.get_status()["problems"] if problem["kind"] == "disk_full"]
            raise AssertionError(
                f"expected exit code 0 from `namespace retention`, got {results[-1].returncode} in {len(results)} attempts: "
                f"{results[-1].stderr[:200]}. Next step in status: {problems[0]['next_step'] if problems else None}"
            )
        assert wait_until(lambda: put_value(pool, 900_000), 60, 1), (
            "puts are still refused 60 s after the retention period of 1 s was set"
        )
