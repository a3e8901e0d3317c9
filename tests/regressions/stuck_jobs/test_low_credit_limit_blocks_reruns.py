"""Two worker labs set max_unaccepted_results to 8, and have 16 slots each. A job of an honest lab with the default
--verify all must complete.

With `--control` the workers have the default of 1,024.
"""

import re

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

WORKERS = ["lab-01.n00", "lab-02.n00"]


def get_job_status(pool):
    return pool.query_json("job", "status", "wrap")[0]


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="workers decline the reruns that would settle their credit", strict=False)
def test_low_credit_limit_blocks_reruns(is_control):
    with Pool("--labs", "7", "--nodes-per-lab", "1", "--job-slots", "16", "--allow-native", timeout="60s") as pool:
        for worker in [] if is_control else WORKERS:
            config = pool.get_node_directory(worker) / "node.toml"
            config.write_text(re.sub(r"max_unaccepted_results = \d+", "max_unaccepted_results = 8", config.read_text()))
        pool.start_all()
        pool.run_checked("job", "submit", "--array", "0-499", "--labs", "lab-01,lab-02", "--wrap", "sleep 0.2; echo 1")
        if not wait_until(lambda: get_job_status(pool)["state"] == "completed", 60, 1):
            status = get_job_status(pool)
            raise AssertionError(
                f"expected `completed`; after 60 s the job is `{status['state']}` with {status['accepted_count']} of 500 tasks accepted "
                f"and {status['running_count']} running: {status['waiting_reason']}"
            )
