"""Two of a write's three replicas return from backups that lack its shard, and restart before they learn of the shard.

They must still compare its log, while the write's other holders are down. `--control` leaves out the second restart.
"""

import signal

from regressions.harness.membership import retire_node
from regressions.harness.network_faults import enable_firewall, heal_partitions, partition_nodes
from regressions.harness.pool import Pool
from regressions.harness.support import require_within

from .support import ADDRESS, create_backups, restore_backups, verify_logs_with


def test_second_restart_forgets_old_disk(is_control):
    with Pool("--labs=8", "--nodes-per-lab=1") as pool:
        enable_firewall(pool)
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared", timeout="60s")
        pool.save_value(ADDRESS, "old", timeout="60s")
        replicas = pool.locate_key(ADDRESS)["replicas"]
        restored, lagging = [node for node in pool.nodes[1:] if node not in replicas], replicas[3:]
        # No peer may remember a log position above that of a backup.
        partition_nodes(pool, restored, lagging)
        create_backups(pool, restored)
        for node in replicas[:2]:
            pool.stop_node(node)
            retire_node(pool, node)
        require_within(lambda: set(restored) < set(pool.locate_key(ADDRESS)["replicas"]), 180, "the replacements")
        pool.save_value(ADDRESS, "old", timeout="60s")
        pool.stop_nodes(restored + lagging)
        heal_partitions()
        verify_logs_with(pool, ADDRESS, restored, lagging)
        pool.save_value(ADDRESS, "new", timeout="60s")
        pool.stop_nodes(pool.processes)
        restore_backups(pool, restored)
        for node in [] if is_control else restored:
            pool.start_node(node)
            pool.wait_until_listening([node])
            pool.stop_node(node, signal.SIGTERM)
        pool.start_nodes(restored + lagging)
        answer = pool.get_value(ADDRESS, pool.create_client(lagging[0].split(".")[0]), "20s")
        assert answer != (0, "old"), f"expected 'new' or a refusal, got {answer}"
