"""All nodes of one lab stop. Other labs are free, so its replicas must be replaced after repair_grace_ms, here 1 s.

The lab has 36 nodes, which is within the brief's 20 to 80. With --control it has one.
"""

from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

REPAIR_TIMEOUT_SECONDS = 140


def check_repair(is_control):
    node_count = 1 if is_control else 36
    with Pool("--labs", 8, "--nodes-per-lab", 1, "--first-lab-nodes", node_count, "--limit=repair_grace_ms=1s") as pool:
        pool.start_all()

        def list_failed_replicas(owner):
            location = pool.query_json("locate", f"{owner}:data/key", lab=owner)
            return [node for node in location[0]["replicas"] if node.startswith("lab-00.")] if location else ["unknown"]

        owner = next(owner for owner in (f"lab-{index:02}" for index in range(1, 8)) if list_failed_replicas(owner))
        pool.run_checked("namespace", "create", "data", "--shared", lab=owner)
        pool.run_checked("put", "-", f"{owner}:data/key", input_text="value", lab=owner)
        for node in pool.list_lab_nodes("lab-00"):
            pool.stop_node(node)
        seconds = measure_wait(lambda: not list_failed_replicas(owner), REPAIR_TIMEOUT_SECONDS, 1)
        if seconds is not None:
            print(f"the replica was replaced after {seconds} s")
            return None
        return (
            f"expected the replica of {owner} on {list_failed_replicas(owner)[0]} to move to one of two free labs after "
            f"repair_grace_ms = 1 s; got four copies after {REPAIR_TIMEOUT_SECONDS} s"
        )


def test_lab_outage_never_repaired(is_control):
    violation = check_repair(is_control)
    assert not violation, violation
