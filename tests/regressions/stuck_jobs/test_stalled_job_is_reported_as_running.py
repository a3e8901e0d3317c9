"""A job with two --labs needs both, and the only node of one is paused. `job status` must say that the job is queued,
and why.

With `--control` that node runs, but offers no slots.
"""

import re
import signal
import time

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

ABSENT_WORKER = "lab-01.n00"


def get_job_status(pool):
    return pool.query_json("job", "status", "second")[0]


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="a job that waits for a silent worker has no waiting reason", strict=False)
def test_stalled_job_is_reported_as_running(is_control):
    with Pool("--labs", "7", "--nodes-per-lab", "1", "--allow-native", timeout="60s") as pool:
        if is_control:
            config = pool.get_node_directory(ABSENT_WORKER) / "node.toml"
            config.write_text(re.sub(r"slots = \d+", "slots = 0", config.read_text()))
        pool.start_all()
        if not is_control:
            pool.processes[ABSENT_WORKER].send_signal(signal.SIGSTOP)
        # The first job's lease makes the scheduler mark the paused node as silent.
        for name in ("first", "second"):
            pool.run_checked("job", "submit", "--name", name, "--labs", "lab-01,lab-02", "--wrap", "echo 1")
            time.sleep(6)

        if not wait_until(lambda: get_job_status(pool)["waiting_reason"], 45, 1):
            status = get_job_status(pool)
            raise AssertionError(
                f"expected `queued` with a reason; after 50 s the job is `{status['state']}` with {status['running_count']} running "
                f"and {status['accepted_count']} accepted tasks, and has no reason"
            )
        print(get_job_status(pool)["waiting_reason"])
