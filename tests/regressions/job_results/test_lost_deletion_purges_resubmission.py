"""A paused `job delete`, whose deletion an accepted loss has undone, must spare the job's resubmission.

A scheduler purges with the same function. `--control` kills the command instead of resuming it.
"""

import os
import signal
import subprocess

from regressions.harness.jobs import wait_for_job
from regressions.harness.pool import Pool
from regressions.harness.support import require, require_within

TASK_COUNT = 400


def test_lost_deletion_purges_resubmission(is_control):
    layout = ["--labs=6", "--nodes-per-lab=1", "--allow-native", "--job-slots=2"]
    with Pool(*layout, is_json=False, timeout="60s") as pool:

        def run_job():
            options = ["--name=job", "--wrap=echo result", f"--array=1-{TASK_COUNT}", "--verify=none"]
            job = pool.run_checked("job", "submit", *options).stdout.strip()
            require(wait_for_job(pool, job, 600)["state"] == "completed", "the job did not complete")
            return job

        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        stale_nodes, destroyed_nodes = pool.nodes[4:], pool.nodes[:4]
        pool.stop_nodes(stale_nodes)
        job = run_job()

        calls = "writev,sendto,sendmsg"
        tracer = ["strace", "-f", f"--trace={calls}", f"--inject={calls}:delay_enter=50ms", "--output=/dev/null"]
        command = pool.build_command("job", "delete", job, config=pool.create_client("lab-00"), timeout="500s")
        deletion = subprocess.Popen([*tracer, *command], start_new_session=True)
        pool.clients.append(deletion)
        outputs = f"lab-00:_jobs/output/{job}/"
        require_within(lambda: len(pool.query_checked("ls", outputs)) < TASK_COUNT, 240, "the first purge", 0.01)
        os.killpg(deletion.pid, signal.SIGSTOP)

        pool.stop_nodes(destroyed_nodes)
        for node in destroyed_nodes:
            pool.erase_disk(node)
        pool.start_nodes(pool.nodes)
        pool.command_defaults["config"] = pool.create_client("lab-00")
        require_within(lambda: "accept-loss" in pool.run_command("ls", outputs, timeout="5s").stderr, 240, "the loss")
        pool.run_checked("accept-loss")
        require(run_job() == job, "the resubmission has another id")

        os.killpg(deletion.pid, signal.SIGKILL if is_control else signal.SIGCONT)
        deletion.wait(240)
        result = pool.run_command("job", "results", job)
        assert result.stdout.count("result\n") == TASK_COUNT, f"expected all results; got {result.stderr}"
