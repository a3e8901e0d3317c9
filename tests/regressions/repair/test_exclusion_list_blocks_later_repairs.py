"""A lab of 32 nodes is down, and its replica of a shard has been replaced. Then one more replica of that shard fails.

Two labs are free to take its copy. With --control the lab that is down has 30 nodes.
"""

import re

from regressions.harness.pool import Pool
from regressions.harness.support import MissedTriggerError, measure_wait

LARGE_LAB, REPAIR_TIMEOUT_SECONDS = "lab-00", 50


def get_lab_id(pool, node):
    return re.search(r'lab = "(\w+)"', (pool.get_node_directory(node) / "node.toml").read_text())[1]


def list_replicas(pool, owner):
    return pool.locate_key(f"{owner}:data/key", lab=owner)["replicas"]


def check_pool(pool, owner, replica):
    for node in pool.list_lab_nodes(LARGE_LAB):
        pool.stop_node(node)
    if measure_wait(lambda: not any(node.startswith(LARGE_LAB) for node in list_replicas(pool, owner)), 90) is None:
        raise RuntimeError(f"the replica in {LARGE_LAB} was not replaced")
    pool.stop_node(replica)
    duration = measure_wait(lambda: replica not in list_replicas(pool, owner), REPAIR_TIMEOUT_SECONDS)
    if duration is not None:
        print(f"{replica} was replaced after {duration} s")
        return None
    return (
        f"expected {replica} to be replaced after repair_grace_ms=1000; got the replicas "
        f"{list_replicas(pool, owner)} after {REPAIR_TIMEOUT_SECONDS} s"
    )


def check_repair(is_control):
    layout = (
        "--labs",
        9,
        "--nodes-per-lab",
        1,
        "--first-lab-nodes",
        30 if is_control else 32,
        "--limit",
        "repair_grace_ms=1000",
    )
    for _ in range(10):
        with Pool(*layout) as pool:
            # Exclusions are ordered by lab id, which is random.
            later_nodes = [node for node in pool.nodes if get_lab_id(pool, node) > get_lab_id(pool, pool.nodes[0])]
            if len(later_nodes) < 3:
                continue
            pool.start_all()
            for owner in sorted({node.split(".")[0] for node in pool.nodes} - {LARGE_LAB}):
                replicas = list_replicas(pool, owner)
                candidates = [node for node in replicas if node in later_nodes]
                if candidates and any(node.startswith(LARGE_LAB) for node in replicas):
                    return check_pool(pool, owner, candidates[0])
    raise MissedTriggerError("no pool had a suitable placement")


def test_exclusion_list_blocks_later_repairs(is_control):
    violation = check_repair(is_control)
    assert not violation, violation
