"""Jobs that two labs can run must continue after one lab's outage. --control submits 32 jobs instead of 400."""

import time
from concurrent.futures import ThreadPoolExecutor

from regressions.harness.jobs import set_job_setting
from regressions.harness.pool import Pool
from regressions.harness.support import MIB, wait_until


def check_scenario(is_control):
    job_count = 32 if is_control else 400
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", timeout="60s") as pool:
        for node in ("lab-01.n00", "lab-02.n00"):
            set_job_setting(pool, node, "max_memory_bytes", 8192 * MIB)
        pool.start_all()
        pool.run_checked("job", "submit", "--name=first", "--wrap=true", "--wait")
        pool.stop_nodes(["lab-02.n00"])
        arguments = ["job", "submit", "--wrap=true", "--mem=8G", "--array=0-7"]
        with ThreadPoolExecutor(6) as executor:
            list(executor.map(lambda index: pool.run_checked(*arguments, f"--name=large-{index}"), range(job_count)))
        time.sleep(100)
        pool.start_nodes(["lab-02.n00"])
        list_statuses = lambda: [row for row in pool.query_json("job", "status") if row["name"] != "first"]

        def count_completed_jobs():
            return sum(row["state"] == "completed" for row in list_statuses())

        if not wait_until(lambda: count_completed_jobs() >= 32, 400, 5):
            reasons = {row.get("waiting_reason") or "" for row in list_statuses()}
            return f"expected 32 completed jobs 400 s after the outage; got {count_completed_jobs()}, with {reasons}"


def test_replaced_jobs_exhaust_worker_credit(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
