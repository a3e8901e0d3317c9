"""Jobs that only one of two labs can run must not stop a job that both can run. `--control` submits two such jobs."""

import time

from regressions.harness.jobs import set_job_setting, wait_for_job
from regressions.harness.pool import Pool
from regressions.harness.support import MIB


def test_stuck_jobs_block_capable_workers(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--job-slots=2", is_json=False, timeout="60s") as pool:
        for node in "lab-01.n00", "lab-02.n00":
            set_job_setting(pool, node, "allow_native", "true")
        set_job_setting(pool, "lab-01.n00", "max_memory_bytes", 16384 * MIB)
        set_job_setting(pool, "lab-01.n00", "max_cache_bytes", MIB)
        pool.start_all()
        pool.write_file("large.bin", bytes(2 * MIB))
        for index in range(1 if is_control else 8):
            for name, option in ("memory", "--mem=8G"), ("cache", "--file=large.bin"):
                pool.run_checked("job", "submit", f"--name={name}-{index}", "--wrap=echo 1", "--array=1-100", option)
        # Lets the first runs reach each worker's limit.
        time.sleep(60)
        pool.run_checked("job", "submit", "--name=ordinary", "--wrap=echo result")
        status = wait_for_job(pool, "ordinary", 600)
        assert status["state"] == "completed", f"expected a completed job; got {status}"
