"""An output that arrives at less than 1 MiB/s must not lose its lease. `--control` uses a fast link."""

import subprocess

from regressions.harness.jobs import set_job_setting, wait_for_job
from regressions.harness.network_faults import assign_group_ids, limit_lab_bandwidth
from regressions.harness.pool import Pool
from regressions.harness.support import MIB


def test_slow_output_loses_lease(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", timeout="60s") as pool:
        # Only the node behind the slow link offers enough memory.
        set_job_setting(pool, "lab-01.n00", "max_memory_bytes", 8192 * MIB)
        assign_group_ids(pool)
        limit_lab_bandwidth(pool, "lab-01", 100 if is_control else 2)
        # At this rate the default queue drops most of the loopback's segmented packets.
        for class_id in ("1:1", "1:2"):
            subprocess.run(f"tc qdisc change dev lo parent {class_id} bfifo limit {MIB}".split(), check=True)
        pool.start_all()
        arguments = ["--wrap=head -c 24M /dev/zero", "--max-output=24M", "--time=5s", "--mem=8G", "--verify=none"]
        pool.run_checked("job", "submit", *arguments)
        status = wait_for_job(pool, "wrap", 300)
        assert status["state"] == "completed", f"expected a completed job; got {status}"
