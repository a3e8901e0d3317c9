"""`job delete` must not purge the program of a job whose submission is in progress."""

import os

from regressions.harness.jobs import wait_for_job
from regressions.harness.pause_points import finish_paused_command, start_paused_command
from regressions.harness.pool import Pool


def check_system(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--allow-native", is_json=False, is_text=False) as pool:
        pool.start_all()
        pool.write_file("fit.sh", "echo fitted\n")
        pool.write_file("packages/model.bin", os.urandom(64 << 20))
        # No node accepts this --mem, so no worker caches the program, as after a job that ended over a minute ago.
        pool.run_checked("job", "submit", "fit.sh", "--name", "old", "--mem", "100G")
        pool.run_checked("job", "cancel", "old")
        if is_control:
            pool.run_checked("job", "delete", "old")
        arguments = ["job", "submit", "fit.sh", "--name", "new", "--environment", "packages"]
        submission = start_paused_command(pool, "after-job-file-uploads", *arguments, cwd=pool.root)
        if not is_control:
            pool.run_checked("job", "delete", "old", config=pool.create_client("lab-00"))
        if finish_paused_command(submission):
            return None
        status = wait_for_job(pool, "new", 90)
        if status["state"] == "failed":
            return f"expected the accepted job to complete, got failed: {status['first_failure']['cause']}"
        if status["state"] != "completed":
            raise RuntimeError(f"unexpected status {status}")


def test_delete_purges_file_of_new_job(is_control):
    violation = check_system(is_control)
    assert not violation, violation
