"""A task must read its pinned input after that record is replaced or deleted, and must fail visibly after a purge.

`--control` leaves the record alone.
"""

import pytest

from regressions.harness.jobs import set_job_setting, wait_for_job
from regressions.harness.pool import Pool
from regressions.harness.support import MIB, require_within

ADDRESS = "lab-00:raw/a"
SUBMISSION = ["job", "submit", "--wrap=cat /input/a", f"--input={ADDRESS}", "--mem=8G", "--verify=none"]


def submit_queued_job(pool):
    """Starts `pool`. No node offers the memory of the job's task until `enable_worker`."""
    pool.start_all()
    pool.run_checked("namespace", "create", "raw", "--shared")
    pool.save_value(ADDRESS, "pinned")
    pool.run_checked(*SUBMISSION)


def enable_worker(pool):
    pool.stop_node("lab-01.n00")
    set_job_setting(pool, "lab-01.n00", "max_memory_bytes", 8192 * MIB)
    pool.start_node("lab-01.n00")


def check_job_after(removal_flags, is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", timeout="60s", is_json=False) as pool:
        submit_queued_job(pool)
        if not is_control:
            pool.save_value(ADDRESS, "later")
            pool.run_checked("rm", *removal_flags, ADDRESS)
        enable_worker(pool)
        status = wait_for_job(pool, "wrap", 300)
        if "--purge" in removal_flags and not is_control:
            assert (status["state"], status["accepted_count"]) == ("failed", 0), status
            assert "raw/a" in status["first_failure"]["cause"], status
            pool.save_value(ADDRESS, "pinned")
            pool.run_checked(*SUBMISSION)
            status = wait_for_job(pool, "wrap", 300)
        assert status["state"] == "completed", pool.run_command("job", "status", "wrap").stdout
        assert pool.run_checked("job", "results", "wrap").stdout == "pinned"


def test_deleted_input_fails_later_tasks(is_control):
    check_job_after([], is_control)


def test_purged_input_fails_later_tasks(is_control):
    check_job_after(["--purge"], is_control)


@pytest.mark.xfail(reason="retention does not spare the inputs of a job")
def test_expired_input_fails_later_tasks(is_control):
    """The input is replaced, and expires while the task is queued. `--control` keeps the default retention."""
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", timeout="60s", is_json=False) as pool:
        submit_queued_job(pool)
        pool.save_value(ADDRESS, "later")
        if not is_control:
            pool.run_checked("namespace", "retention", "raw", "1s")
            require_within(lambda: pool.run_command("get", "--version=1", ADDRESS).returncode != 0, 60, "the expiry")
        enable_worker(pool)
        status = wait_for_job(pool, "wrap", 300)
        assert status["state"] == "completed", status
