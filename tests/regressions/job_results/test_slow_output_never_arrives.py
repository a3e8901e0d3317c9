"""An output must arrive over a link that needs over 10 s for each page. `--control` uses a fast link."""

import subprocess

from regressions.harness.jobs import set_job_setting, wait_for_job
from regressions.harness.network_faults import limit_lab_bandwidth
from regressions.harness.pool import Pool
from regressions.harness.support import MIB

OUTPUT_BYTES = 600_000


def test_slow_output_never_arrives(is_control):
    with Pool("--labs=7", "--nodes-per-lab=1", "--allow-native", timeout="60s", is_json=False) as pool:
        pool.start_all()
        pool.run_checked("job", "submit", "--name=first", "--wrap=true", "--wait")
        # The only capable worker is no replica, so only the output needs the slow link.
        replicas = pool.locate_key("lab-00:_jobs/queue")["replicas"]
        worker = next(node for node in pool.nodes[1:] if node not in replicas)
        pool.stop_nodes(pool.nodes)
        set_job_setting(pool, worker, "max_memory_bytes", 8192 * MIB)
        limit_lab_bandwidth(pool, worker.split(".")[0], 100)
        pool.start_all()
        if not is_control:
            # Segmentation offload would send bursts that take seconds at this rate.
            subprocess.run(["ip", "link", "set", "lo", "gso_max_segs", "1"], check=True)
            subprocess.run(
                ["tc", "class", "change", "dev", "lo", "classid", "1:1", "htb", "rate", "160kbit"], check=True
            )
            subprocess.run(
                ["tc", "qdisc", "change", "dev", "lo", "parent", "1:1", "bfifo", "limit", "60000"], check=True
            )
        pool.run_checked("job", "submit", f"--wrap=yes | head -c {OUTPUT_BYTES}", "--mem=8G", "--verify=none")
        status = wait_for_job(pool, "wrap", 400)
        assert status["state"] == "completed", f"expected a completed job; got {status}"
        assert pool.run_checked("job", "results", "wrap").stdout == "y\n" * (OUTPUT_BYTES // 2), "the output differs"
