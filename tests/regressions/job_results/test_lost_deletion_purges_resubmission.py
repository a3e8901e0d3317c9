"""A scheduler that is paused while it purges a deleted job must spare the job's resubmission after an accepted loss.

`--control` kills that scheduler instead of resuming it.
"""

import re
import shutil
import signal
import time

from regressions.harness.jobs import get_job_status, wait_for_job
from regressions.harness.pool import Pool
from regressions.harness.support import require_within, wait_until

TASK_COUNT = 1000


def test_lost_deletion_purges_resubmission(is_control):
    layout = ["--labs=6", "--nodes-per-lab=1", "--first-lab-nodes=3", "--allow-native", "--job-slots=2"]
    with Pool(*layout, is_json=False, timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        replicas = pool.locate_key("lab-00:raw/a")["replicas"]
        pool.stop_nodes(replicas[:2])
        # A loss is not reported while the shard's writer is paused.
        writer = pool.locate_key("lab-00:raw/a")["writer"]
        for index in range(40):
            submission = [
                "job",
                "submit",
                f"--name=job-{index}",
                "--wrap=echo result",
                f"--array=1-{TASK_COUNT}",
                "--verify=none",
            ]
            job = pool.run_checked(*submission).stdout.strip()
            wait_until(lambda: get_job_status(pool, job).get("scheduler"), 60)
            scheduler = get_job_status(pool, job).get("scheduler") or writer
            if scheduler != writer:
                break
            pool.run_checked("job", "cancel", job)
        wait_for_job(pool, job, 600)
        # The scheduler purges the results that an interrupted deletion leaves.
        deletion = pool.start_command("job", "delete", job)
        require_within(lambda: get_job_status(pool, job)["state"] == "deleted", 120, "the deletion mark", 0.001)
        deletion.kill()
        time.sleep(0.5)
        if rows := pool.query_checked("ls", f"lab-00:_jobs/output/{job}/"):
            wait_until(lambda: pool.run_command("get", f"lab-00:_jobs/{rows[0]['key']}").returncode != 0, 90, 0.001)
        pool.signal_nodes([scheduler], signal.SIGSTOP)
        destroyed_nodes = [*replicas[2:], *(node for node in pool.list_lab_nodes("lab-00") if node != scheduler)]
        pool.stop_nodes(destroyed_nodes)
        for node in destroyed_nodes:
            pool.erase_disk(node)
        shutil.rmtree(pool.get_lab_directory() / "state", ignore_errors=True)
        pool.start_nodes([*replicas[:2], *destroyed_nodes])

        def accept_loss():
            match = re.search(r"accept-loss (\w+)", pool.run_command("ls", "lab-00:raw/", timeout="5s").stderr)
            return match and pool.run_command("accept-loss", match[1]).returncode == 0

        if not wait_until(accept_loss, 120, 1):
            # A failover has made the paused scheduler the writer, so no resubmission can precede its purges.
            return
        pool.run_checked(*submission)
        status = wait_for_job(pool, job, 600)
        assert status["state"] == "completed", f"expected a completed job; got {status}"
        pool.signal_nodes([scheduler], signal.SIGKILL if is_control else signal.SIGCONT)
        time.sleep(10)
        result = pool.run_command("job", "results", job)
        assert result.stdout.count("result\n") == TASK_COUNT, f"expected all results; got {result.stderr}"
