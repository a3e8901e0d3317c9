"""The five replicas of a forked shard are destroyed and retired one after the other. The saved value must survive."""

import time

from regressions.harness.membership import retire_node
from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until
from regressions.harness.traces import fork_shard

ADDRESS = "lab-00:data/key"
REPAIR_SECONDS = 15


def check_repair(is_control):
    with Pool("--labs", 8, "--limit", "repair_grace_ms=5000") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        pool.save_value(ADDRESS, "value")
        replicas = pool.locate_key(ADDRESS)["replicas"]
        evidence_ids = [] if is_control else fork_shard(pool, 0, "data", "other-key")
        require(is_control or evidence_ids, "the fork caused no evidence")
        for node in replicas:
            pool.stop_nodes([node])
            pool.erase_disk(node)
            retire_node(pool, node)
            time.sleep(3)
            wait_until(lambda: list(pool.get_status("lab-01").get("copy_counts", [])) == ["5"], REPAIR_SECONDS - 3, 1)
            print(
                f"after the retirement of {node}, shards by copy count:", pool.get_status("lab-01").get("copy_counts")
            )
        recovery_commands = [
            ["repair", "--force"],
            *(["evidence", "resume", id, "--force"] for id in evidence_ids),
            ["accept-loss"],
        ]
        # The forced seal waits 16.5 s for the leases of the retired replicas.
        deadline = time.monotonic() + 90
        while True:
            for arguments in recovery_commands:
                pool.run_command(*arguments, config=pool.create_client("lab-00"), timeout="3s")
            answer = pool.get_value(ADDRESS, pool.create_client("lab-01"))
            if answer[0] in (0, 3) or time.monotonic() > deadline:
                break
        if answer != (0, "value"):
            return f"expected (0, 'value'), got {answer}"


def test_forked_shard_never_repaired(is_control):
    violation = check_repair(is_control)
    assert not violation, violation
