"""A replica fails, and the node that placement selects to replace it has a hung disk.

A second lab is free and healthy. With --control the disk does not hang.
"""

from regressions.harness.disk_faults import hang_disk
from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

ADDRESS, REPAIR_TIMEOUT_SECONDS = "lab-00:data/key", 70


def check_repair(is_control):
    with Pool("--labs", 8, "--nodes-per-lab", 1, "--limit", "repair_grace_ms=1000") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        pool.run_checked("put", "-", ADDRESS, input_text="value")
        list_replicas = lambda: set(pool.locate_key(ADDRESS)["replicas"])
        first_replicas = list_replicas()
        replica = min(first_replicas)
        pool.stop_node(replica)
        if measure_wait(lambda: replica not in list_replicas(), 30) is None:
            raise RuntimeError(f"{replica} was not replaced")
        (learner,) = list_replicas() - first_replicas
        pool.start_node(replica)
        if measure_wait(lambda: list_replicas() == first_replicas, 30) is None:
            raise RuntimeError(f"the shard did not return to {replica}")
        pool.wait_until_healthy(30)
        if measure_wait(lambda: pool.get_metrics(learner)["learner_shards"] == 0, 40) is None:
            raise RuntimeError(f"{learner} did not drop its surplus copy")
        if not is_control:
            hang_disk(pool, learner)
        pool.run_checked("put", "-", ADDRESS, input_text="later value")
        pool.stop_node(replica)
        duration = measure_wait(lambda: replica not in list_replicas(), REPAIR_TIMEOUT_SECONDS)
        print(f"status: {pool.describe_problems()}")
        if duration is not None:
            return None
        return f"expected {replica} to be replaced; got the replicas {sorted(list_replicas())} after {REPAIR_TIMEOUT_SECONDS} s, while the disk of {learner} hung"


def test_hung_learner_blocks_repair(is_control):
    violation = check_repair(is_control)
    assert not violation, violation
