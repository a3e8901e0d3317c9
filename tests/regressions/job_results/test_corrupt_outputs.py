"""A result equals its receipt's digest, whichever copy is damaged. With --control the copy stays intact."""

import os

from regressions.harness.jobs import get_job_status
from regressions.harness.pipelines import (
    GATE_FLAGS,
    JOB_TIMEOUT_SECONDS,
    close_gate,
    open_gate,
    read_files,
    start_job_pool,
    submit_job,
    wait_until_ended,
)
from regressions.harness.support import require, require_within

LINE_COUNT = 200_000
EXPECTED_TEXT = "".join(f"{number}\n" for number in range(1, LINE_COUNT + 1))
FILE_FLAGS = ["--output-prefix=lab-00:work/out/"]


def wait_for_reason(pool, text):
    has_reason = lambda: text in (get_job_status(pool, "table").get("waiting_reason") or "")
    require_within(has_reason, JOB_TIMEOUT_SECONDS, f"the job to wait for {text!r}")


def corrupt_spool_files(pool):
    paths = [path for path in pool.get_data_directory("lab-00.n00").glob("jobs/**/*") if path.is_file()]
    paths = [path for path in paths if path.stat().st_size >= len(EXPECTED_TEXT)]
    require(paths, "the scheduler has no spool file")
    for path in paths:
        with open(path, "r+b") as file:
            file.seek(100 * 4096)
            file.write(bytes(4096))


def check_result(pool, name):
    assert wait_until_ended(pool, "table")["state"] == "completed"
    result = pool.run_command("job", "results", "table", "-o", "results")
    assert result.returncode == 0, result.stderr
    assert read_files(pool.root / "results") == {name: EXPECTED_TEXT}, "the result is not the task's output"


def check_output_at_quota(is_control, name, command, *flags):
    with start_job_pool("--tier=0,10MB,10000") as pool:
        close_gate(pool)
        submit_job(pool, "table", command, "--labs=lab-04,lab-05", *flags)
        pool.run_checked("put", pool.write_file("filler", os.urandom(9_900_000)), "lab-00:work/filler")
        is_at_quota = lambda: pool.put_value("lab-00:work/small", "x" * 50_000).returncode == 8
        require_within(is_at_quota, 60, "the lab to exceed its quota")
        open_gate(pool)
        wait_for_reason(pool, "quota")
        if not is_control:
            corrupt_spool_files(pool)
        pool.run_checked("rm", "--purge", "lab-00:work/filler")
        check_result(pool, name)


def test_corrupt_spool_file_is_saved_as_result(is_control):
    check_output_at_quota(is_control, "0.out", f"seq {LINE_COUNT}")


def test_corrupt_spool_file_is_saved_as_archive(is_control):
    check_output_at_quota(is_control, "0/table", f"seq {LINE_COUNT} > table", *FILE_FLAGS)


def test_corrupt_spool_file_is_unpacked_after_receipt(is_control):
    with start_job_pool() as pool:
        close_gate(pool)
        submit_job(pool, "table", f"seq {LINE_COUNT} > table", *FILE_FLAGS, *GATE_FLAGS)
        # Without the namespace, the scheduler stops between the receipt and the files.
        pool.run_checked("namespace", "delete", "work")
        open_gate(pool)
        wait_for_reason(pool, "does not exist")
        if not is_control:
            corrupt_spool_files(pool)
        pool.run_checked("namespace", "create", "work", "--shared")
        check_result(pool, "0/table")
