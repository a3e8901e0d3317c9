"""`status --lab LAB` after a node of LAB lost its disk, and during its drain. The control runs `status` without --lab."""

import random
import re
import time

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import MissedTriggerError


def check_pool(pool, is_control):
    # The low repair bandwidth makes a copy of the 20 MB shard take several seconds.
    pool.found_pool(6, 2, "--limit", "repair_bytes_per_second=500kB")
    (pool.directory / "value").write_bytes(random.randbytes(20 << 20))
    pool.run_client("lab0", "namespace", "create", "raw", should_check=True)
    pool.run_client("lab0", "put", "value", "lab0:raw/value", should_check=True)
    node = re.search(r"lab1\.n\d", pool.run_client("lab0", "locate", "lab0:raw/value", should_check=True).stdout)[0]
    arguments, failures = [] if is_control else ["--lab", "lab1"], []

    pool.run_admin("lab1", "node", "drain", node)
    time.sleep(1)
    descriptions = [
        problem["description"]
        for problem in pool.get_status(*arguments, lab="lab1")["problems"]
        if problem["kind"] == "draining_node"
    ]
    if node not in pool.run_client("lab0", "locate", "lab0:raw/value").stdout:
        raise MissedTriggerError("the drain ended too early")
    if any(" has 0 " in description for description in descriptions):
        failures.append(f"expected a count of the shards that {node} still replicates; got {descriptions}")
    pool.run_admin("lab1", "node", "set", node, "--active")

    pool.replace_disk(node)
    time.sleep(2)
    status = pool.get_status(*arguments, lab="lab1")
    health = pool.get_status()["health"]
    assert health in ("healthy", "degraded"), health
    if health == "healthy":
        raise MissedTriggerError("the copy ended too early")
    if status["health"] == "healthy":
        failures.append(
            f"expected degraded while {node} lacks its copies; got healthy with the problems {status['problems']}"
        )
    return " | ".join(failures) or None


def test_status_lab_hides_missing_copies(is_control):
    with FoundedPool() as pool:
        violation = check_pool(pool, is_control)
    assert not violation, violation
