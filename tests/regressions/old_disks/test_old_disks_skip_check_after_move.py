"""Two of a write's three replicas return from backups whose other three replicas have since been replaced.

They learn of the retirements before the moves, and must still compare the current shard's log. `--control` keeps their
current disks.
"""

import time

from regressions.harness.membership import require_lab_success, retire_node, run_lab_command
from regressions.harness.pool import Pool
from regressions.harness.support import require_within

from .support import ADDRESS, create_backups, hide_rollback, verify_logs_with


def replace_replicas(pool, nodes):
    for lab, name in (node.split(".") for node in nodes):
        require_lab_success(pool, pool.get_lab_directory(lab), "node", "drain", name)
    lacks_nodes = lambda row: set(nodes).isdisjoint(row.get("replicas", nodes))
    require_within(lambda: any(map(lacks_nodes, pool.query_json("locate", ADDRESS))), 180, f"the drain of {nodes}")
    pool.save_value(ADDRESS, "old", timeout="60s")
    for node in nodes:
        pool.stop_node(node)
        retire_node(pool, node)


def test_old_disks_skip_check_after_move(is_control):
    with Pool("--labs=9", "--nodes-per-lab=1") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared", timeout="60s")
        pool.save_value(ADDRESS, "old", timeout="60s")
        replicas = pool.locate_key(ADDRESS)["replicas"]
        restored, retired = replicas[:2], replicas[2:]
        third_holder, *lagging = [node for node in pool.nodes[1:] if node not in replicas]
        create_backups(pool, restored)
        # Their receipts in the certificate of a seal would prove the rollback.
        pool.stop_nodes(restored)
        replace_replicas(pool, retired)
        pool.stop_nodes(lagging)
        verify_logs_with(pool, ADDRESS, restored, lagging)
        pool.save_value(ADDRESS, "new", timeout="60s")
        pool.stop_nodes(pool.processes)
        read_value = lambda timeout: pool.get_value(ADDRESS, pool.create_client(lagging[0].split(".")[0]), timeout)
        with hide_rollback(pool, [] if is_control else restored, lagging):
            pool.start_nodes(restored)
            pool.wait_until_listening(restored)
            for node in retired:
                run_lab_command(pool, pool.get_lab_directory(node.split(".")[0]), "lab", "publish")
            time.sleep(1)
            pool.start_nodes(lagging)
            answer = read_value("10s")
            assert answer != (0, "old"), f"expected 'new' or a refusal, got {answer}"
        pool.start_nodes([pool.nodes[0], third_holder, *restored, *lagging])
        answer = read_value("60s")
        assert answer == (0, "new"), answer
