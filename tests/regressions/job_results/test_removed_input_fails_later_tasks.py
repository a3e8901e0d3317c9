"""A task must read its pinned input after that record is replaced or deleted. `--control` leaves the record alone."""

import pytest

from regressions.harness.jobs import set_job_setting, wait_for_job
from regressions.harness.pool import Pool
from regressions.harness.support import MIB

ADDRESS = "lab-00:raw/a"


def check_job_after(remove_input, is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", timeout="60s", is_json=False) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared")
        pool.save_value(ADDRESS, "pinned")
        # No node offers this much memory yet, so the task starts after the removal.
        pool.run_checked("job", "submit", "--wrap=cat /input/a", f"--input={ADDRESS}", "--mem=8G", "--verify=none")
        if not is_control:
            pool.save_value(ADDRESS, "later")
            remove_input(pool)
        pool.stop_node("lab-01.n00")
        set_job_setting(pool, "lab-01.n00", "max_memory_bytes", 8192 * MIB)
        pool.start_node("lab-01.n00")
        status = wait_for_job(pool, "wrap", 300)
        assert status["state"] == "completed", pool.run_command("job", "status", "wrap").stdout
        assert pool.run_checked("job", "results", "wrap").stdout == "pinned"


def test_deleted_input_fails_later_tasks(is_control):
    check_job_after(lambda pool: pool.run_checked("rm", ADDRESS), is_control)


@pytest.mark.xfail(reason="open bug")
def test_purged_input_fails_later_tasks(is_control):
    check_job_after(lambda pool: pool.run_checked("rm", "--purge", ADDRESS), is_control)
