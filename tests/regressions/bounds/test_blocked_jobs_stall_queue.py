"""Jobs that no node can run must not keep a runnable job of the same lab from starting."""

import time

from regressions.harness.jobs import wait_for_job
from regressions.harness.pool import Pool

START_TIMEOUT_SECONDS = 60


def check_system(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--allow-native", is_json=False, is_text=False) as pool:
        pool.start_all()
        for index in range(31 if is_control else 32):
            pool.run_checked("job", "submit", "--name", f"sample-{index}", "--wrap", "true", "--mem", "8G")
        time.sleep(3)
        if pool.run_command("job", "submit", "--name", "small", "--wrap", "echo 1").returncode in (2, 8):
            return None
        status = wait_for_job(pool, "small", START_TIMEOUT_SECONDS)
        if status["state"] != "completed" and not status["waiting_reason"]:
            return (
                f"expected a completed job, or the reason why it is queued; got {status['state']} with scheduler "
                f"{status['scheduler']} and waiting_reason None after {START_TIMEOUT_SECONDS} s on an idle pool"
            )


def test_blocked_jobs_stall_queue(is_control):
    violation = check_system(is_control)
    assert not violation, violation
