"""A fork penalty has ended. A node that gets an empty disk afterwards must not apply it again.

With `adds_node`, a new node replaces the lab's node instead.
"""

import time

from regressions.harness.membership import add_node
from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until
from regressions.harness.traces import fork_shard, replay_trace

PENALTY_SECONDS = 30
VALUE = "x" * 100_000


def check_penalty(is_control, adds_node=False):
    with Pool(
        "--labs",
        7,
        "--nodes-per-lab",
        1,
        "--min-requesters",
        1,
        "--tier",
        "0,1MB,100",
        "--tier",
        "3,1GB,1000",
        "--limit",
        f"fork_penalty_ms={PENALTY_SECONDS * 1000}",
        "--limit",
        "split_byte_count=100MB",
    ) as pool:

        def get_tier_row():
            return next(row for row in pool.query_json("tier", "lab-00") if row.get("lab") == "lab-00")

        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        tasks = replay_trace(
            pool, [{"op": "task", "lab": 1, "task": f"t{index}", "worker": 0, "attempt": 0} for index in range(4)]
        )
        require(all(task["status"] == "ok" for task in tasks), f"a task failed: {tasks}")
        require(wait_until(lambda: get_tier_row()["tier"] == 1, 30), "lab-00 did not earn tier 1")
        pool.save_value("lab-00:data/key", "value")
        (evidence_id,) = fork_shard(pool, 0, "data", "key")
        pool.run_checked("evidence", "resume", evidence_id)
        require(get_tier_row()["has_fork_penalty"], "the fork caused no penalty")
        require(wait_until(lambda: get_tier_row()["tier"] == 1, PENALTY_SECONDS + 15, 1), "the penalty did not end")
        time.sleep(6)
        for index in range(30):
            pool.save_value(f"lab-00:data/large-{index}", VALUE)
        print("after the penalty:", get_tier_row())
        if adds_node and not is_control:
            pool.start_node(add_node(pool, "lab-00", "added"))
            for arguments in (["drain", "n00", "--wait"], ["retire", "n00"]):
                pool.run_checked("node", *arguments, "--lab-dir", pool.directory / "lab-00")
            pool.stop_nodes(["lab-00.n00"])
        else:
            pool.stop_nodes(["lab-00.n00"])
            if not is_control:
                pool.erase_disk("lab-00.n00")
            pool.start_node("lab-00.n00")
        # A node with an empty disk needs up to 15 s to learn the sizes and tiers.
        time.sleep(20)
        row, result = get_tier_row(), pool.put_value("lab-00:data/later", VALUE)
        print(row, result.stderr)
        if row["has_fork_penalty"] or result.returncode == 8:
            return (
                f"expected tier 1 and a saved put after the penalty has ended, got tier {row['tier']}, "
                f"has_fork_penalty={row['has_fork_penalty']} and exit code {result.returncode}"
            )


def test_fork_penalty_restarts(is_control):
    violation = check_penalty(is_control)
    assert not violation, violation


def test_fork_penalty_restarts_on_added_node(is_control):
    violation = check_penalty(is_control, adds_node=True)
    assert not violation, violation
