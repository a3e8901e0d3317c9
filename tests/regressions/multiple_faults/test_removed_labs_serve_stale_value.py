"""Sponsors remove four labs whose nodes are cut off. The network heals, and those nodes must stop serving.
`--control` retires the same nodes with `node retire --force` instead.
"""

import os
import time

from regressions.harness.membership import copy_lab_directory, require_lab_success
from regressions.harness.network_faults import block_connections, enable_firewall, heal_partitions, partition_nodes
from regressions.harness.pool import Pool
from regressions.harness.support import require_within, wait_until

ADDRESS = "lab-00:data/key"


def check_scenario(is_control):
    with Pool("--labs=12", "--nodes-per-lab=1", "--sponsor-count=2", "--limit=repair_grace_ms=15s") as pool:
        enable_firewall(pool)
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        pool.save_value(ADDRESS, "old")
        pool.wait_until_healthy()
        time.sleep(3)
        removed = pool.locate_key(ADDRESS)["replicas"][:4]
        others = [node for node in pool.nodes if node not in removed]
        partition_nodes(pool, removed, others)
        block_connections(pool, [os.getgid()], removed)
        for node in removed:
            lab, name = node.split(".")
            if is_control:
                require_lab_success(pool, copy_lab_directory(pool, lab, lab), "node", "retire", name, "--force")
            else:
                require_lab_success(pool, pool.get_lab_directory(), "pool", "remove", lab, "-o", f"{lab}.toml")
                require_lab_success(
                    pool, pool.get_lab_directory(others[1].split(".")[0]), "pool", "sign", f"{lab}.toml", "--offline"
                )
                pool.run_checked("pool", "publish", f"{lab}.toml", "--force")

        def has_repaired_shard():
            pool.run_command("accept-loss")
            return pool.get_value(ADDRESS, pool.get_config()) == (0, "old")

        require_within(has_repaired_shard, 300, "the repair")
        pool.save_value(ADDRESS, "new", timeout="30s")
        heal_partitions()

        def has_no_stale_answer():
            return all(pool.get_value(ADDRESS, pool.create_client("lab-00"), "10s") == (0, "new") for _ in range(10))

        if not wait_until(has_no_stale_answer, 120, 2):
            return "new clients do not all read the new value 120 s after the network healed"
    return None


def test_removed_labs_serve_stale_value(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
