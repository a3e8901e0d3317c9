"""A job must continue on another directory node when its scheduler can reach only its own lab."""

import re
import subprocess

from regressions.harness.jobs import get_job_status, wait_for_job
from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait, wait_until

TASK_COUNT = 60
TAKEOVER_TIMEOUT_SECONDS = 90


def get_port(pool, node):
    return re.search(r'listen_address = "[^"]+:(\d+)"', (pool.get_node_directory(node) / "node.toml").read_text())[1]


def get_group_id(pool, node):
    """Each node runs with its own group id, by which the firewall identifies the connections that it opens."""
    return 20_000 + pool.nodes.index(node)


def disconnect_node(pool, node, peers):
    """Drops all packets from `node` to the ports of `peers`, and from `peers` to the port of `node`."""
    peer_ports = ", ".join(get_port(pool, peer) for peer in peers)
    peer_groups = ", ".join(str(get_group_id(pool, peer)) for peer in peers)
    rules = f"""table inet fault {{
      chain output {{
        type filter hook output priority 0;
        meta skgid {get_group_id(pool, node)} th dport {{ {peer_ports} }} drop
        meta skgid {{ {peer_groups} }} th dport {get_port(pool, node)} drop
      }}
    }}
    """
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def check_system(is_control):
    with Pool(
        "--labs", 7, "--nodes-per-lab", 1, "--first-lab-nodes", 3, "--allow-native", is_json=False, is_text=False
    ) as pool:
        for node in pool.nodes:
            pool.start_node(node, ["setpriv", "--regid", str(get_group_id(pool, node)), "--clear-groups"])
        if measure_wait(pool.is_healthy, 60) is None:
            raise RuntimeError("the pool is not healthy 60 s after its start")
        # The scheduler must not be the lab's writer, so that records stay available throughout.
        for attempt in range(20):
            job = f"sweep-{attempt}"
            pool.run_checked(
                "job",
                "submit",
                "--name",
                job,
                "--wrap",
                "sleep 1; echo $JESPER_TASK_INDEX",
                "--array",
                f"0-{TASK_COUNT - 1}%6",
            )
            wait_until(lambda: get_job_status(pool, job).get("accepted_count"), 30)
            scheduler = get_job_status(pool, job)["scheduler"]
            if scheduler != pool.query_json("locate", "lab-00:_jobs/queue")[0]["writer"]:
                break
            pool.run_checked("job", "cancel", job)
        # The control also disconnects the scheduler from its own lab's nodes.
        peers = [node for node in pool.nodes if node != scheduler and (is_control or not node.startswith("lab-00"))]
        disconnect_node(pool, scheduler, peers)
        status = wait_for_job(pool, job, TAKEOVER_TIMEOUT_SECONDS)
        if status["state"] == "completed":
            return None
        pool.run_checked("job", "submit", "--name", "other", "--wrap", "echo 1")
        if wait_for_job(pool, "other", 30)["state"] != "completed":
            raise RuntimeError("the lab cannot run any job")
        return (
            f"expected another directory node to complete the job, got {status['state']} with {status['accepted_count']} of "
            f"{TASK_COUNT} tasks on {status['scheduler']} after {TAKEOVER_TIMEOUT_SECONDS} s, although a new job completes"
        )


def test_cut_off_scheduler_keeps_job(is_control):
    violation = check_system(is_control)
    assert not violation, violation
