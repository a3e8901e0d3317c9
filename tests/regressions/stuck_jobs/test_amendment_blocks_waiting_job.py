"""A job with --after and --each waits while an amendment lowers the base tier's tasks per job from 10,000 to 5,000.
The job has two tasks, so it must complete.

A job that fails with an error passes. With `--control` the amendment changes only the quota.
"""

import pytest

from regressions.harness.pool import Pool
from regressions.harness.stopped_worker import WORKER, WORKER_OPTIONS
from regressions.harness.support import wait_until


def get_job_status(pool):
    return pool.query_json("job", "status", "count")[0]


@pytest.mark.xfail(reason="a lower job size blocks a waiting job of two tasks")
def test_amendment_blocks_waiting_job(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--allow-native", "--sponsor-count", "1", timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "words", "--shared")
        pool.stop_node(WORKER)
        split = ["--name=split", "--output-prefix=lab-00:words/parts/", "--wrap=echo 1 > a; echo 2 > b"]
        pool.run_checked("job", "submit", *split, *WORKER_OPTIONS)
        count = ["--name=count", "--after=split", "--each=lab-00:words/parts/0/", '--wrap=wc -w < "$JESPER_TASK_INPUT"']
        pool.run_checked("job", "submit", *count)
        tiers = [f"--tier=0,20TB,{10000 if is_control else 5000}", "--tier=100000,30TB,100000"]
        pool.run_checked("pool", "amend", *tiers, "-o", "amendment.toml", "--lab-dir", pool.get_lab_directory())
        pool.start_node(WORKER)
        pool.run_checked("job", "status", "split", "--wait")

        if not wait_until(lambda: get_job_status(pool)["state"] not in ("queued", "running"), 45, 1):
            status = get_job_status(pool)
            raise AssertionError(
                f"expected the end of a job with {status['task_count']} tasks; after 45 s it is {status['state']}: {status['waiting_reason']}"
            )
        print("job state:", get_job_status(pool)["state"])
