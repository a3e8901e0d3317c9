"""Starts an older copy of a running node's directory where the node's address is unreachable, as behind a NAT without
hairpinning. With `--control` the address is reachable."""

import re
import shutil
import signal
import subprocess
import time

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until

CLONE_GROUP_ID = 4242


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="only the clone detects it, and the clone answers no status request", strict=False)
def test_clone_behind_nat_is_not_reported(is_control):
    with Pool("--labs", "7", "--nodes-per-lab", "1", timeout="3s") as pool:
        pool.start_all()
        node, clone_directory = "lab-00.n00", pool.root / "clone"
        pool.stop_node(node, signal.SIGTERM)
        shutil.copytree(pool.get_node_directory(node), clone_directory, ignore=shutil.ignore_patterns("node.log"))
        pool.start_node(node)
        require(wait_until(pool.is_healthy, 20), "the pool is not healthy after the restart")
        for index in range(7):
            pool.run_checked("namespace", "create", "data", lab=f"lab-{index:02}")
        time.sleep(5)
        config = (clone_directory / "node.toml").read_text()
        port = re.search(r'listen_address = ".*:(\d+)"', config)[1]
        config = re.sub(
            r'listen_address = ".*"', 'listen_address = "127.0.0.1:9"', re.sub(r"metrics_address = .*\n", "", config)
        )
        (clone_directory / "node.toml").write_text(config)
        if not is_control:
            subprocess.run(
                [
                    "nft",
                    (
                        "add table inet test; add chain inet test output { type filter hook output priority 0; };"
                        f"add rule inet test output meta skgid {CLONE_GROUP_ID} tcp dport {port} reject with tcp reset"
                    ),
                ],
                check=True,
            )
        with open(pool.root / "clone.log", "w") as log:
            pool.clients.append(
                subprocess.Popen(
                    [pool.binary, "node", "run", "--dir", clone_directory], stderr=log, group=CLONE_GROUP_ID
                )
            )
        if not wait_until(
            lambda: any(problem["kind"] == "cloned_node" for problem in pool.get_status()["problems"]), 30
        ):
            rejoin_count = (pool.get_node_directory(node) / "node.log").read_text().count("rejoining as a learner")
            raise AssertionError(
                f"status is {pool.get_status()['health']} and has not reported cloned_node in 30 s; the clone's exit code is "
                f"{pool.clients[0].poll()}, and the original has taken {rejoin_count} new incarnations"
            )
