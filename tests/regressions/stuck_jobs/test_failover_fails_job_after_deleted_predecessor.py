"""A job waits for two others. The first completes and is deleted, which keeps its files. The waiting job's scheduler
then restarts. The job must still complete.

A refusal of the deletion passes. With `--control` the scheduler keeps running.
"""

import time

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import require


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="a new scheduler takes the deleted predecessor for a failure", strict=False)
def test_failover_fails_job_after_deleted_predecessor(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--first-lab-nodes", "3", "--allow-native", timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "out", "--shared")
        for name, seconds in [("fast", 1), ("slow", 12)]:
            pool.run_checked(
                "job",
                "submit",
                "--name",
                name,
                "--output-prefix",
                f"lab-00:out/parts/{name}/",
                "--verify",
                "none",
                "--wrap",
                f"sleep {seconds}; echo {name} > part",
            )
        pool.run_checked(
            "job",
            "submit",
            "--name",
            "merge",
            "--after",
            "fast",
            "--after",
            "slow",
            "--input",
            "lab-00:out/parts/",
            "--wrap",
            "cat /input/*/0/part",
        )
        pool.run_checked("job", "status", "fast", "--wait")
        time.sleep(4)
        print("exit code of `job delete fast`:", pool.run_command("job", "delete", "fast").returncode)
        status = pool.query_json("job", "status", "merge")[0]
        require(
            ((status["state"] == "queued") and status["scheduler"]),
            f"expected a waiting job before the failover, got {status}",
        )
        if not is_control:
            pool.stop_node(status["scheduler"])
            pool.start_node(status["scheduler"])

        status = pool.query_json("job", "status", "merge", "--wait")[0]
        assert status["state"] == "completed", f"expected `completed`; got `{status['state']}`: {status['error']}"
