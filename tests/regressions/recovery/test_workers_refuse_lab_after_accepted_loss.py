"""After `accept-loss`, other labs' workers must run the lab's new jobs without a restart."""

import json
import re
import shutil
import signal

from regressions.harness.jobs import set_job_setting, wait_for_job
from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait, wait_until


def check_system(is_control):
    with Pool("--labs", 9, "--nodes-per-lab", 1, "--allow-native", is_json=False, is_text=False) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        replicas = pool.query_json("locate", "lab-00:raw/a")[0]["replicas"]
        # Only the three nodes that are no members of lab-00's shard, and never fail, offer task slots.
        for node in replicas:
            set_job_setting(pool, node, "slots", 0)
            pool.stop_node(node, signal.SIGTERM)
            pool.start_node(node)
            wait_until(pool.is_healthy, 30)
        for node in replicas[:2]:
            pool.stop_node(node)
        pool.write_file("before.sh", "echo before\n")
        # In the control, workers read no record at a head that will be lost.
        program = ["--wrap", "echo before"] if is_control else ["before.sh"]
        pool.run_checked("job", "submit", *program, "--array", "0-29", "--wait")
        destroyed_nodes = [*replicas[2:], "lab-00.n00"]
        for node in destroyed_nodes:
            pool.stop_node(node)
            pool.erase_disk(node)
        shutil.rmtree(pool.directory / "lab-00" / "state", ignore_errors=True)
        for node in [*replicas, "lab-00.n00"]:
            pool.start_node(node)
        find_loss = lambda: re.search(r"accept-loss (\w+)", pool.run_command("ls", "lab-00:raw/").stderr)
        if measure_wait(find_loss, 60, 1) is None:
            raise RuntimeError("no possible loss was reported")
        loss_id = find_loss()[1]
        if measure_wait(lambda: pool.run_command("accept-loss", loss_id).returncode == 0, 30, 1) is None:
            raise RuntimeError("the loss was not accepted")
        pool.write_file("after.sh", "echo after\n")
        pool.run_checked("job", "submit", "after.sh")
        status = wait_for_job(pool, "after.sh", 60)
        if status["state"] != "completed":
            return f"expected a completed job, got {status['state']} after 60 s: {json.dumps(status['waiting_reason'])[:260]}"


def test_workers_refuse_lab_after_accepted_loss(is_control):
    violation = check_system(is_control)
    assert not violation, violation
