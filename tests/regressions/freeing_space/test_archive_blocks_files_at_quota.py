"""A task's files take about 70% of the lab's free quota. The job must complete or fail, and must not keep the lab above
its quota.

With `--control` the same files are uploaded with `jesper sync`, and a job with one small file follows.
"""

import os

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

FILE_COUNT, FILE_BYTES, QUOTA = 9000, 8000, "120MB"


def get_job_status(pool):
    return pool.query_json("job", "status", "render", timeout="20s")[0]


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="the job's archive takes the quota that its files need", strict=False)
def test_archive_blocks_files_at_quota(is_control):
    with Pool(
        "--labs", "6", "--nodes-per-lab", "1", "--allow-native", "--tier", f"0,{QUOTA},10000", timeout="3s"
    ) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "out", "--shared", timeout="20s")
        if is_control:
            (pool.root / "files").mkdir()
            for index in range(FILE_COUNT):
                (pool.root / "files" / f"x{index:04}").write_bytes(os.urandom(FILE_BYTES))
            pool.run_checked("sync", pool.root / "files", "lab-00:out/run/1/", timeout="20s")
        byte_count = FILE_BYTES * (1 if is_control else FILE_COUNT)
        pool.run_checked(
            "job",
            "submit",
            "--name",
            "render",
            "--output-prefix",
            "lab-00:out/run/",
            "--wrap",
            f"head -c {byte_count} /dev/zero | split -d -a 4 -b {FILE_BYTES}",
            timeout="20s",
        )

        if not wait_until(lambda: get_job_status(pool)["state"] not in ("queued", "running"), 90, 1):
            usage = {row["name"]: row["total_bytes"] for row in pool.query_json("du", timeout="20s")}
            put_exit_code = pool.run_command("put", "-", "lab-00:out/note", input_text="x", timeout="20s").returncode
            raise AssertionError(
                f"expected the end of a job whose files take {byte_count} bytes of a quota of {QUOTA}; after 90 s it waits: "
                f"{get_job_status(pool)['waiting_reason']!r:.110}. Usage is {usage}, and a put of one byte exits with {put_exit_code}"
            )
        print("job state:", get_job_status(pool)["state"])
