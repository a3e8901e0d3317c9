"""Two replicas return with empty disks while the shard's last writer is down. Its other replicas and a node of the owner are up.

The shard must return to five copies. With --control the writer stays up.
"""

from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

REPAIR_TIMEOUT_SECONDS = 60


def check_repair(is_control):
    with Pool("--labs", 8, "--nodes-per-lab", 2, "--limit=repair_grace_ms=3s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        pool.run_checked("put", "-", "lab-00:data/key", input_text="value")
        location = pool.query_json("locate", "lab-00:data/key")[0]
        erased_nodes = location["replicas"][:2]
        stopped_nodes = erased_nodes + ([] if is_control else [location["writer"]])
        for node in stopped_nodes:
            pool.processes[node].kill()
        for node in stopped_nodes:
            pool.stop_node(node)
        for node in erased_nodes:
            pool.erase_disk(node)
            pool.start_node(node)

        def list_shard_problems():
            problems = pool.get_status()["problems"]
            return [
                problem
                for problem in problems
                if problem.get("owner") == "lab-00" and problem["kind"] in ("missing_copies", "no_quorum")
            ]

        if measure_wait(lambda: not list_shard_problems(), REPAIR_TIMEOUT_SECONDS, 1) is not None:
            return None
        problem = list_shard_problems()[0]
        exit_codes = [
            pool.run_command(*arguments, "lab-00:data/key", input_text="value").returncode
            for arguments in (["stat"], ["put", "-"])
        ]
        return (
            f"expected five copies; got {problem['kind']} ({problem['description']}) after {REPAIR_TIMEOUT_SECONDS} s, "
            f"and exit codes {exit_codes} for a read and a put"
        )


def test_repair_waits_for_last_writer(is_control):
    violation = check_repair(is_control)
    assert not violation, violation
