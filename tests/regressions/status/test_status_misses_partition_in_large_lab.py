"""As test_status_misjudges_partition, with four nodes in the owner's lab. Three replicas are separated from all other nodes, so
the shard refuses writes, and `status` must report `no_quorum` for it. `--control` gives the owner one node."""

import time

from regressions.harness.network_faults import enable_firewall, partition_nodes
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, describe_status, require, wait_until


def check_scenario(is_control):
    with Pool("--labs=6", f"--nodes-per-lab={1 if is_control else 4}") as pool:
        enable_firewall(pool)
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared")
        time.sleep(10)
        pool.wait_until_healthy()
        replicas = pool.locate_key("lab-00:raw/sample")["replicas"][:3]
        partition_nodes(pool, replicas, [node for node in pool.nodes if node not in replicas])
        is_reported = lambda: any(problem.get("owner") == "lab-00" for problem in pool.list_problems("no_quorum"))
        result = pool.put_value("lab-00:raw/sample", "value")
        require(result.returncode == 4, describe_result(result))
        if not wait_until(is_reported, 90, 2):
            return f"put exits with 4, but status has no no_quorum for lab-00: {describe_status(pool.get_status(), 20)}"


def test_status_misses_partition_in_large_lab(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
