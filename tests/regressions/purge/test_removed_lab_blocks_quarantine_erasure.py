"""A lab is removed, and replicas of its shard later get new disks, which no seal can replace. A node then quarantines its store.

The control leaves the lab in the pool.
"""

import json
import signal

from regressions.harness.pool import Pool
from regressions.harness.support import require, require_within, wait_until

REMOVED_LAB = "lab-07"


def test_removed_lab_blocks_quarantine_erasure(is_control):
    check_erasure(is_control, lost_count=3, is_former_replica=False)


def test_removed_lab_blocks_erasure_on_its_replica(is_control):
    check_erasure(is_control, lost_count=1, is_former_replica=True)


def check_erasure(is_control, lost_count, is_former_replica):
    with Pool("--labs=8", "--nodes-per-lab=1", "--limit=repair_grace_ms=15s", timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared", lab=REMOVED_LAB)
        pool.wait_until_replicated(f"{REMOVED_LAB}:raw/key")
        replicas = pool.locate_key(f"{REMOVED_LAB}:raw/key")["replicas"]
        if not is_control:
            remove_lab(pool)
        for node in replicas[:lost_count]:
            pool.stop_node(node, signal.SIGTERM)
            pool.erase_disk(node)
            pool.start_nodes([node])
            wait_for_repair(pool)

        node = replicas[-1] if is_former_replica else next(node for node in pool.nodes if node not in replicas)
        pool.stop_node(node, signal.SIGTERM)
        (pool.get_data_directory(node) / "identity").unlink()
        pool.format_new_disk(node)
        list_segments = lambda: list(pool.get_data_directory(node).glob("quarantine/*/*.segment"))
        require(list_segments(), f"{node} has no quarantine")
        pool.start_nodes([node])
        assert wait_until(lambda: not list_segments(), 120), f"{node} keeps its quarantine: {pool.describe_problems()}"


def remove_lab(pool):
    path = pool.root / "removal.toml"
    arguments = ["pool", "remove", REMOVED_LAB, "--erase-after=1h", "-o", path]
    for index in range(7):
        lab = f"lab-0{index}"
        result = pool.run_checked(*arguments, "--lab-dir", pool.get_lab_directory(lab), lab=lab)
        if json.loads(result.stdout)["published"]:
            break
        arguments = ["pool", "sign", path]
    pool.stop_nodes(pool.list_lab_nodes(REMOVED_LAB))
    wait_for_repair(pool)


def wait_for_repair(pool):
    is_repaired = lambda: pool.get_status().get("copy_counts", {}).keys() == {"5"} and pool.is_healthy()
    require_within(is_repaired, 120, "five copies of each shard")
