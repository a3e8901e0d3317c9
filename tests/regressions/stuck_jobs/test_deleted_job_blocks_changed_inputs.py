"""A job that had waited for another one is deleted. Its input changes, and the same command is submitted. That is a new
job, and must run.

With `--control` the first submission follows the predecessor's completion, so it does not wait.
"""

import pytest

from regressions.harness.pool import Pool
from regressions.harness.stopped_worker import WORKER, WORKER_OPTIONS

SUBMISSION = ["job", "submit", "--name=fit", "--after=prepare", "--input=lab-00:work/settings", "--wrap=cat /input/*"]


@pytest.mark.xfail(reason="the job with the changed input has the deleted job's id")
def test_deleted_job_blocks_changed_inputs(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--allow-native", timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "work", "--shared")
        pool.run_checked("put", "-", "lab-00:work/settings", input_text="rate = 1")
        if not is_control:
            pool.stop_node(WORKER)
        pool.run_checked("job", "submit", "--name=prepare", "--wrap=true", *WORKER_OPTIONS, *["--wait"] * is_control)
        pool.run_checked(*SUBMISSION)
        if not is_control:
            pool.start_node(WORKER)
        pool.run_checked("job", "status", "fit", "--wait")
        pool.run_checked("job", "delete", "fit")
        pool.run_checked("put", "-", "lab-00:work/settings", input_text="rate = 2")

        result = pool.run_command(*SUBMISSION, "--wait")
        assert result.returncode == 0, (
            f"expected a new job for version 2 of the input; got exit code {result.returncode}: {result.stderr.strip()}"
        )
