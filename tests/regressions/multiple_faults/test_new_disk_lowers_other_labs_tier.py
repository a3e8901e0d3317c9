"""A lab's only node gets a new disk while the receipts for another lab's tier are unreadable. It must still accept that
lab's large job and its data above the base tier's quota.

The control keeps the disk. Native tasks need bubblewrap.
"""

import pytest

from regressions.harness.jobs import set_job_setting, wait_for_job
from regressions.harness.pool import Pool
from regressions.harness.support import MissedTriggerError, require, require_within, wait_until

LAYOUT = ["--labs=12", "--nodes-per-lab=1", "--min-requesters=1", "--limit=split_byte_count=200kB"]
TIERS = ["--tier=0,100KB,1", "--tier=1,100MB,1000"]
LAB, REQUESTER = "lab-00", "lab-01"
ADDRESS = f"{LAB}:data/key"
OPEN_BUG = pytest.mark.xfail(reason="only the unreadable receipts prove the tier", strict=False)


def earn_tier(pool):
    """Only `LAB` offers native tasks, so it gets the receipt."""
    set_job_setting(pool, pool.nodes[0], "allow_native", "true")
    pool.start_all()
    pool.run_checked("job", "submit", "--verify=none", "--wrap=true", "--wait", lab=REQUESTER, timeout_seconds=60)
    for node in pool.nodes:
        rows = pool.query_checked("tier", LAB, lab=node.split(".")[0])
        require(rows[0]["tier"] == 1, f"{node} counts tier {rows[0]['tier']} for {LAB}")
    require_within(lambda: (pool.get_status().get("quota") or {}).get("tier") == 1, 120, "tier 1")


def restart_without_receipts(pool, is_replica, is_control):
    """Restarts a node with native tasks, and returns it. `is_replica` says whether it holds the shard of `ADDRESS`."""
    replicas = set(pool.locate_key(ADDRESS)["replicas"])
    holders = set(pool.locate_key(f"{REQUESTER}:_receipts/0")["replicas"]) - {pool.nodes[0]}
    stopped_nodes = sorted(holders, key=lambda node: node in replicas)[:3]
    candidates = [node for node in pool.nodes[2:] if node not in stopped_nodes and (node in replicas) == is_replica]
    if not candidates or len(replicas & set(stopped_nodes)) > 1:
        raise MissedTriggerError("the two shards share too many replicas")
    node = candidates[0]
    pool.stop_nodes([*stopped_nodes, node])
    if not is_control:
        pool.erase_disk(node)
    set_job_setting(pool, node, "allow_native", "true")
    pool.start_node(node)
    return node


@OPEN_BUG
def test_new_disk_declines_job_of_higher_tier(is_control):
    with Pool(*LAYOUT, *TIERS, timeout="20s") as pool:
        earn_tier(pool)
        restart_without_receipts(pool, False, is_control)
        pool.run_checked("job", "submit", "--name=large", "--array=0-1", "--verify=none", "--wrap=true")
        status = wait_for_job(pool, "large", 30)
        assert status["state"] == "completed", status


@OPEN_BUG
def test_new_disk_refuses_data_of_higher_tier(is_control):
    with Pool(*LAYOUT, *TIERS, timeout="20s") as pool:
        earn_tier(pool)
        pool.run_checked("namespace", "create", "data", "--shared")
        for _ in range(6):
            pool.save_value(ADDRESS, "x" * 500_000)
        node = restart_without_receipts(pool, True, is_control)

        def list_refusals():
            pool.put_value(ADDRESS, "x", timeout="3s")
            return [problem for problem in pool.list_problems("disk_full") if node in problem["description"]]

        assert not wait_until(list_refusals, 30, 1), pool.describe_problems()
