"""A job with a slow validator must not block another job's 300 kB output. --control gives the first job small outputs."""

import time

from regressions.harness.jobs import wait_for_job
from regressions.harness.pool import Pool


def check_scenario(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", "--disk-limit=400MB", timeout="60s") as pool:
        pool.start_all()
        pool.write_file("validator.sh", "#!/bin/sh\ncat >/dev/null\nsleep 550\n")
        command = f"head -c {1000 if is_control else 15_000_000} /dev/zero"
        pool.run_checked(
            "job", "submit", "--name=validated", "--wrap", command, "--array=0-3", "--validator=validator.sh"
        )
        time.sleep(10)
        pool.run_checked("job", "submit", "--name=other", "--wrap=sleep 2; head -c 300000 /dev/zero", "--array=0-99%10")
        status = wait_for_job(pool, "other", 400)
        if status["state"] != "completed":
            return f"expected a completed job after 400 s; got {status}"


def test_slow_validator_blocks_other_jobs(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
