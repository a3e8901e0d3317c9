"""A failed job whose labs now agree must complete when resubmitted. --control has a first failure without a mismatch."""

import time

from regressions.harness.jobs import get_job_status
from regressions.harness.pool import Pool
from regressions.harness.support import MissedTriggerError


def check_scenario(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native") as pool:
        pool.start_all()
        # The time stands for a cause outside the job that is repaired later, such as the workers' /usr.
        repair_time = int(time.time()) + 30
        command = f"if [ $(date +%s) -lt {repair_time} ]; then {'false' if is_control else 'date +%N'}; else echo constant; fi"
        pool.run_command("job", "submit", "--wait", "--wrap", command)
        if time.time() >= repair_time:
            raise MissedTriggerError("the first submission ended after repair_time, so it may have outvoted a lab")
        time.sleep(max(0, repair_time + 1 - time.time()))
        if pool.run_command("job", "submit", "--wait", "--wrap", command).returncode != 0:
            return f"expected a completed job; got {get_job_status(pool, 'wrap')}"


def test_resubmission_excludes_all_labs(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
