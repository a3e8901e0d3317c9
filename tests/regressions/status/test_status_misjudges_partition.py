"""Separates some replicas of a shard from all other nodes, while the client reaches every node.

`status` must report `no_quorum` exactly if the shard refuses writes. `--control` stops those replicas instead.
"""

import time

from regressions.harness.network_faults import enable_firewall, partition_nodes
from regressions.harness.pool import Pool
from regressions.harness.support import require, require_within, wait_until


def separate_replicas(pool, replica_count, is_control):
    enable_firewall(pool)
    pool.start_all()
    pool.run_checked("namespace", "create", "raw", "--shared")
    replicas = pool.locate_key("lab-00:raw/sample")["replicas"][:replica_count]
    pool.wait_until_healthy()
    if is_control:
        for node in replicas:
            pool.stop_node(node)
    else:
        partition_nodes(pool, replicas, [node for node in pool.nodes if node not in replicas])


def has_no_quorum(pool):
    return any(problem["owner"] == "lab-00" for problem in pool.list_problems("no_quorum"))


def test_status_names_partitioned_shard(is_control):
    with Pool() as pool:
        separate_replicas(pool, 3, is_control)
        require(pool.put_value("lab-00:raw/sample", "1").returncode == 4, "the shard still accepts writes")
        assert wait_until(lambda: has_no_quorum(pool), 60, 2), pool.describe_problems()


def test_status_finds_quorum_beside_partition(is_control):
    with Pool() as pool:
        separate_replicas(pool, 2, is_control)
        pool.save_value("lab-00:raw/sample", "1", timeout="60s")
        expected_count = 2 if is_control else 6
        require_within(lambda: len(pool.list_problems("unreachable_node")) == expected_count, 120, "the suspicions", 2)
        for _ in range(3):
            pool.save_value("lab-00:raw/sample", "2", timeout="60s")
            assert not has_no_quorum(pool), pool.describe_problems()
            time.sleep(1)
