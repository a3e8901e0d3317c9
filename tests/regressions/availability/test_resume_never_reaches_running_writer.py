"""A shard is forked and its signer is retired. Four to six of the owner's other eight nodes are silent, while all
replicas and at least two owner nodes are up. `jesper evidence resume` must resume the shard.

The silent nodes are the first ones in the shard's failover order. With `--control` no node stays silent.
"""

import re
import signal
import time

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until

ADDRESS, MAX_SILENT_NODE_COUNT = "lab-00:raw/key", 6


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="evidence resume tries only the owner's first nodes", strict=False)
def test_resume_never_reaches_running_writer(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--first-lab-nodes", "9", timeout="3s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared", timeout="20s")
        signer = pool.query_json("locate", ADDRESS, timeout="20s")[0]["writer"]
        other_nodes = [node for node in pool.nodes if node.startswith("lab-00.") and node != signer]
        for node in [*other_nodes, signer]:
            pool.stop_node(node)
        pool.start_node(signer, lie="forked-heads")
        pool.save_value(ADDRESS, "value", timeout="20s")
        for node in other_nodes:
            pool.start_node(node)
        pool.run_command("put", "-", "lab-00:raw/forked-by-writer", input_text="fork")
        require(wait_until(lambda: pool.query_json("evidence", "list"), 30, 1), "no evidence 30 s after the fork")
        time.sleep(2)
        evidence_id = pool.query_json("evidence", "list")[0]["id"]
        pool.stop_node(signer)
        pool.run_checked("node", "retire", signer, "--force", "--lab-dir", pool.directory / "lab-00", timeout="10s")

        # With all nodes of the owner paused, the error names those that the command tries first.
        for node in other_nodes:
            pool.processes[node].send_signal(signal.SIGSTOP)
        error = pool.run_command("evidence", "resume", evidence_id, timeout="10s").stderr
        silent_nodes = (
            [] if is_control else list(dict.fromkeys(re.findall(r"lab-00\.n\d+", error)))[:MAX_SILENT_NODE_COUNT]
        )
        for node in set(other_nodes) - set(silent_nodes):
            pool.processes[node].send_signal(signal.SIGCONT)
        print("silent nodes:", silent_nodes)
        time.sleep(5)
        for _ in range(3):
            result = pool.run_command("evidence", "resume", evidence_id, timeout="10s")
            if pool.run_command("get", ADDRESS, timeout="5s").stdout == "value":
                return
        long_result = pool.run_command("evidence", "resume", evidence_id, timeout="60s")
        raise AssertionError(
            f"three calls of evidence resume failed, the last with {result.returncode}: {result.stderr.strip()[:400]}. "
            f"With --timeout 60s it exits with {long_result.returncode}"
        )
