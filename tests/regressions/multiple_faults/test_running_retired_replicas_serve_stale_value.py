"""Four replicas keep running in a partition and are retired with --force. A new client reaches only them.

It must not get their old value as current. `--control` stops them, and lets the client reach the other nodes.
"""

import os

from regressions.harness.membership import copy_lab_directory, require_lab_success
from regressions.harness.network_faults import CLIENT_GROUP_ID, block_connections, enable_firewall, partition_nodes
from regressions.harness.pool import Pool
from regressions.harness.support import require_within

ADDRESS = "lab-00:data/key"


def test_running_retired_replicas_serve_stale_value(is_control):
    with Pool("--labs", 12, "--limit=repair_grace_ms=15s") as pool:
        enable_firewall(pool)
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        pool.save_value(ADDRESS, "old")
        pool.wait_until_healthy()
        retired = pool.locate_key(ADDRESS)["replicas"][:4]
        others = [node for node in pool.nodes if node not in retired]
        reader_config = pool.create_client(retired[0].split(".")[0])
        partition_nodes(pool, retired, others)
        block_connections(pool, [os.getegid()], retired)
        if is_control:
            pool.stop_nodes(retired)
        for node in retired:
            # In production, a node's directory is on its own machine, where the command cannot update it.
            lab, name = node.split(".")
            require_lab_success(pool, copy_lab_directory(pool, lab, lab), "node", "retire", name, "--force")

        def has_repaired_shard():
            pool.run_command("accept-loss", timeout="3s")
            return pool.get_value(ADDRESS, pool.create_client("lab-00")) == (0, "old")

        require_within(has_repaired_shard, 90, "the repair")
        pool.save_value(ADDRESS, "new", timeout="30s")
        if not is_control:
            block_connections(pool, [CLIENT_GROUP_ID], others)
        answer = pool.get_value(ADDRESS, reader_config, "10s", CLIENT_GROUP_ID)
        assert answer != (0, "old"), f"expected 'new' or a refusal, got {answer}"
