"""32 jobs whose outputs exceed the scheduler's free space must not stop the queue. --control submits 31."""

import subprocess
import time

from regressions.harness.jobs import wait_for_job
from regressions.harness.pool import Pool
from regressions.harness.support import MIB, require_within


def check_scenario(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", "--job-slots=8", timeout="60s") as pool:
        pool.start_all()
        directory = pool.get_data_directory("lab-00.n00") / "jobs/scratch"
        require_within(directory.exists, 60, "the creation of the scratch directory")
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={MIB}", "tmpfs", directory], check=True)
        pool.mounts.append(directory)
        for index in range(31 if is_control else 32):
            pool.run_checked("job", "submit", f"--name=large-{index}", "--attempts=1", "--wrap=head -c 2M /dev/zero")
        time.sleep(5)
        pool.run_checked("job", "submit", "--name=small", "--wrap=true")
        status = wait_for_job(pool, "small", 80)
        if status["state"] != "completed":
            return f"expected a completed job after 80 s; got {status}"


def test_oversized_outputs_stall_queue(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
