"""The owner's node and two replicas move in turn with `node set --address`.
Their old addresses drop packets, as machines that are off do.

A reader that was idle meanwhile must find them with --timeout 4s. With --control the old addresses refuse connections.
"""

import re
import signal
import subprocess
import tempfile
from pathlib import Path

from regressions.harness.name_resolution import set_listen_address
from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

ATTEMPT_COUNT = 8


def check_reads(directory, is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", timeout="3s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared", timeout="20s")
        pool.run_checked("put", "-", "lab-00:raw/a", input_text="saved", timeout="20s")
        pool.run_checked("get", "lab-00:raw/a", lab="lab-05", timeout="20s")

        for index, node in enumerate(pool.nodes[:3], 1):
            lab, host = node.split(".")[0], f"127.0.3.{index}"
            old_port = re.search(
                r'listen_address = ".*:(\d+)"', (pool.get_node_directory(node) / "node.toml").read_text()
            )[1]
            pool.stop_node(node, signal.SIGTERM)
            pool.run_checked(
                "node",
                "set",
                node,
                "--address",
                f"{host}:7000",
                "--lab-dir",
                pool.directory / lab,
                lab=lab,
                timeout="20s",
            )
            if not is_control:
                rules = f"table ip filter {{ chain input {{ type filter hook input priority 0; th dport {old_port} drop; }}; }}"
                subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
            set_listen_address(pool, node, host, 7000)
            pool.start_node(node)
            if measure_wait(pool.is_healthy, 40) is None:
                raise RuntimeError(f"the pool is not healthy 40 s after the move of {node}")

        for _ in range(ATTEMPT_COUNT):
            result = pool.run_command("get", "lab-00:raw/a", lab="lab-05", timeout="4s")
            if result.stdout == "saved":
                return None
        print(result.stderr.strip()[:300])
        print(
            "with --timeout 10s, get exits with",
            pool.run_command("get", "lab-00:raw/a", lab="lab-05", timeout="10s").returncode,
        )
        return f"expected the value from the healthy pool; got exit code {result.returncode} in all {ATTEMPT_COUNT} attempts"


def test_read_never_learns_new_addresses(is_control):
    violation = check_reads(Path(tempfile.mkdtemp()), is_control)
    assert not violation, violation
