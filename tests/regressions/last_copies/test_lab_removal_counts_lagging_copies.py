"""Two replicas lag, because they are cut off from the other nodes. Sponsors remove the labs of the other replicas without --force.
A removal must be refused if fewer than three copies of the saved values remain. `--control` omits the partition."""

import os
import time

from regressions.harness.disk_faults import count_occurrences
from regressions.harness.membership import require_lab_success, run_lab_command
from regressions.harness.network_faults import enable_firewall, partition_nodes
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, describe_status

ADDRESS = "lab-00:data/key"


def check_scenario(is_control):
    with Pool("--labs=9", "--nodes-per-lab=1", "--sponsor-count=2", "--limit", "repair_bytes_per_second=1MB") as pool:
        enable_firewall(pool)
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        pool.run_checked("put", pool.write_file("large", os.urandom(20_000_000)), "lab-00:data/large")
        pool.wait_until_healthy()
        replicas = pool.locate_key(ADDRESS)["replicas"]
        sponsor = next(node for node in pool.nodes[1:] if node not in replicas).split(".")[0]
        if not is_control:
            partition_nodes(pool, replicas[3:], [node for node in pool.nodes if node not in replicas[3:]])
        value = os.urandom(16).hex()
        pool.save_value(ADDRESS, value)
        time.sleep(10)
        print(describe_status(pool.get_status()))
        removed = []
        for node in replicas[:3]:
            lab = node.split(".")[0]
            require_lab_success(pool, pool.get_lab_directory(), "pool", "remove", lab, "-o", f"{lab}.toml")
            result = run_lab_command(pool, pool.get_lab_directory(sponsor), "pool", "sign", f"{lab}.toml")
            print(lab, describe_result(result))
            removed += [node] * (result.returncode == 0)
        holders = [
            node for node in pool.nodes[1:] if node not in removed and count_occurrences(pool, node, value.encode())
        ]
        if len(holders) < 3:
            return f"{len(removed)} removals passed the check, and only {holders} hold the saved value"


def test_lab_removal_counts_lagging_copies(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
