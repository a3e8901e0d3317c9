"""A range has a possible loss, and four to six of the owner's eight nodes are silent. Its replicas and a writer are up, so
`jesper accept-loss` must end the refusal of its reads.

The silent nodes are the first ones in the shard's failover order. With `--control` no node stays silent.
"""

import re
import signal
import time

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until

ADDRESS = "lab-00:raw/key"
MAX_SILENT_NODE_COUNT = 6


def replace_disks(pool, nodes):
    for node in nodes:
        pool.stop_node(node)
    for node in nodes:
        pool.erase_disk(node)
        pool.start_node(node)


def find_loss_id(pool):
    match = re.search(r"accept-loss ([0-9a-f]+)", pool.run_command("get", ADDRESS).stderr)
    return match and match[1]


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="accept-loss tries only the owner's first nodes", strict=False)
def test_accept_loss_never_reaches_running_writer(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--first-lab-nodes", "8", timeout="3s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared", timeout="20s")
        pool.run_checked("put", "-", ADDRESS, input_text="v1", timeout="20s")
        replace_disks(pool, pool.query_json("locate", ADDRESS, timeout="20s")[0]["replicas"][:3])
        require(
            wait_until(lambda: find_loss_id(pool), 40),
            "no possible loss is reported 40 s after three disks were replaced",
        )
        time.sleep(3)

        # With all nodes of the owner paused, the error names those that the command tries first.
        owner_nodes, loss_id = [node for node in pool.nodes if node.startswith("lab-00.")], find_loss_id(pool)
        for node in owner_nodes:
            pool.processes[node].send_signal(signal.SIGSTOP)
        names = re.findall(r"lab-00\.n\d+", pool.run_command("accept-loss", loss_id, timeout="10s").stderr)
        silent_nodes = [] if is_control else list(dict.fromkeys(names))[:MAX_SILENT_NODE_COUNT]
        for node in set(owner_nodes) - set(silent_nodes):
            pool.processes[node].send_signal(signal.SIGCONT)
        require(
            wait_until(lambda: pool.run_command("put", "-", "lab-00:raw/other", timeout="10s").returncode == 0, 60),
            "no put has succeeded within 60 s",
        )
        print("silent nodes:", silent_nodes)

        for _ in range(3):
            result = pool.run_command("accept-loss", timeout="10s")
            if result.returncode == 0:
                return
        raise AssertionError(
            f"expected exit code 0; three calls of accept-loss failed, the last with {result.returncode}: "
            f"{result.stderr.strip()[:500]}. get exits with {pool.run_command('get', ADDRESS).returncode}"
        )
