"""Neither 256 jobs that no node can run, nor 32 or 256 that no second lab can verify, may stop the queue.

`--control` submits one such job.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from regressions.harness.jobs import set_job_setting, wait_for_job
from regressions.harness.pool import Pool
from regressions.harness.support import MIB, require_within


def check_queue(job_count, capable_nodes, timeout_seconds=120, start_timeout_seconds=180):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", timeout="60s") as pool:
        for node in capable_nodes:
            set_job_setting(pool, node, "max_memory_bytes", 8192 * MIB)
        pool.start_all()
        submit_job = lambda index: pool.run_checked("job", "submit", f"--name=large-{index}", "--wrap=true", "--mem=8G")
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(submit_job, range(job_count)))
        count_started_jobs = lambda: sum(bool(status.get("scheduler")) for status in pool.query_json("job", "status"))
        require_within(lambda: count_started_jobs() == job_count, start_timeout_seconds, "the start of all jobs", 1)
        # Lets a capable node admit each job's first run.
        time.sleep(10)
        pool.run_checked("job", "submit", "--name=small", "--wrap=true")
        status = wait_for_job(pool, "small", timeout_seconds)
        assert status["state"] == "completed", f"expected a completed job; got {status}"


def test_declined_jobs_stall_queue(is_control):
    check_queue(1 if is_control else 256, [])


def test_unverifiable_jobs_stall_queue(is_control):
    check_queue(1 if is_control else 32, ["lab-01.n00"], timeout_seconds=60)


def test_unverifiable_jobs_fill_scheduler(is_control):
    check_queue(1 if is_control else 256, ["lab-01.n00"], start_timeout_seconds=900)
