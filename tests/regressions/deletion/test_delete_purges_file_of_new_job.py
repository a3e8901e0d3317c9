"""`job delete` must not purge the program of a job whose submission is in progress."""

import os

from regressions.harness.jobs import wait_for_job
from regressions.harness.pool import Pool
from regressions.harness.support import MissedTriggerError, measure_wait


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
        submission = pool.start_command(
            "job", "submit", "fit.sh", "--name", "new", "--environment", "packages", text=True, cwd=pool.root
        )
        if not is_control:
            # The marker shows that the environment's upload is in progress.
            if measure_wait(lambda: pool.query_json("ls", "lab-00:_uploads/"), 60, 0.01) is None:
                assert submission.poll() in (None, 0), submission.communicate()
                raise MissedTriggerError("the upload of the environment was not observed")
            pool.run_command("job", "delete", "old")
        submission.communicate(timeout=120)
        if submission.returncode:
            return None
        status = wait_for_job(pool, "new", 90)
        if status["state"] == "failed":
            return f"expected the accepted job to complete, got failed: {status['first_failure']['cause']}"
        if status["state"] != "completed":
            raise RuntimeError(f"unexpected status {status}")


def test_delete_purges_file_of_new_job(is_control):
    violation = check_system(is_control)
    assert not violation, violation
