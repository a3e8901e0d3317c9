"""The preferred writer loses its links to other labs, and keeps those within its lab.

All five replicas and the owner's two other nodes stay up and connected, so writes must make progress.
With --control the node also loses its links within its lab.
"""

import time

from regressions.harness.network_faults import enable_firewall, partition_nodes
from regressions.harness.pool import Pool

OUTAGE_SECONDS = 60


def check_progress(is_control):
    with Pool("--labs", 7, "--nodes-per-lab", 1, "--first-lab-nodes", 3) as pool:
        enable_firewall(pool)
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        pool.run_checked("put", "-", "lab-00:data/key", input_text="before")
        writer = pool.query_json("locate", "lab-00:data/key")[0]["writer"]
        is_separated = lambda node: node != writer if is_control else not node.startswith("lab-00.")
        partition_nodes(pool, [writer], list(filter(is_separated, pool.nodes)))
        deadline, put_count = time.monotonic() + OUTAGE_SECONDS, 0
        while time.monotonic() < deadline:
            result = pool.run_command("put", "-", "lab-00:data/key", input_text="during")
            put_count += 1
            print(
                f"put {put_count}: exit code {result.returncode} {(result.stdout + result.stderr).strip()[:700]}",
                flush=True,
            )
            if result.returncode == 0:
                return None
        print(f"status: {pool.get_status()['health']} {pool.describe_problems()}")
        pool.stop_node(writer)
        result = pool.run_command("put", "-", "lab-00:data/key", input_text="after")
        print(f"put after {writer} was killed: exit code {result.returncode}")
        return (
            f"expected a saved put, because five replicas and two nodes of the owner are up and connected; "
            f"got {put_count} failed puts in {OUTAGE_SECONDS} s and no failover from {writer}"
        )


def test_writer_without_uplink(is_control):
    violation = check_progress(is_control)
    assert not violation, violation
