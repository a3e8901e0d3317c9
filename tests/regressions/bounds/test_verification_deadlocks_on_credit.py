"""Results that wait for their rerun must not make every worker decline those reruns."""

import time

import pytest

from regressions.harness.jobs import wait_for_job
from regressions.harness.pool import Pool

# (module (func (export "_start")))
EMPTY_MODULE = b"\0asm\x01\0\0\0\x01\x04\x01\x60\0\0\x03\x02\x01\0\x07\x0a\x01\x06_start\0\0\x0a\x04\x01\x02\0\x0b"
JOB_COUNT, TASK_COUNT = 4, 6000
STALL_SECONDS = 30


def check_system(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, is_json=False, is_text=False) as pool:
        pool.start_all()
        pool.write_file("empty.wasm", EMPTY_MODULE)
        array = f"0-{TASK_COUNT - 1}%{256 if is_control else 4096}"
        for index in range(JOB_COUNT):
            pool.run_checked(
                "job", "submit", "empty.wasm", "--name", f"sweep-{index}", "--array", array, "--verify", "all"
            )
        last_progress_time = time.monotonic()
        last_count = 0
        while time.monotonic() - last_progress_time < STALL_SECONDS:
            time.sleep(2)
            statuses = pool.query_json("job", "status")
            accepted_count = sum(status["accepted_count"] for status in statuses)
            if accepted_count == JOB_COUNT * TASK_COUNT:
                return None
            if accepted_count > last_count:
                last_count, last_progress_time = accepted_count, time.monotonic()
        for index in range(JOB_COUNT):
            pool.run_command("job", "cancel", f"sweep-{index}")
        pool.run_checked("job", "submit", "empty.wasm", "--name", "single", "--verify", "none")
        status = wait_for_job(pool, "single", 10)
        return (
            f"expected {JOB_COUNT * TASK_COUNT} accepted results, got {last_count} and then none for {STALL_SECONDS} s; after "
            f"cancelling all jobs, a one-task job is {status['state']}: {status['waiting_reason']}"
        )


@pytest.mark.cores(8)
def test_verification_deadlocks_on_credit(is_control):
    violation = check_system(is_control)
    assert not violation, violation
