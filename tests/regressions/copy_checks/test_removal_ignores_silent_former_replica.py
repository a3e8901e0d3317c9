"""A replica stops and is replaced. The five current replicas are then destroyed, so the stopped node holds the last copy.

Its lab's removal must be refused without `--force`. With `--control` that node runs again before.
"""

from regressions.harness.certificates import sign_offline
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require_within

ADDRESS = "lab-00:raw/key"


def test_removal_ignores_silent_former_replica(is_control):
    layout = ["--labs=14", "--nodes-per-lab=1", "--sponsor-count=2", "--limit=repair_grace_ms=15s"]
    with Pool(*layout, timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared")
        pool.save_value(ADDRESS, "saved")
        pool.wait_until_replicated(ADDRESS)
        former_replica = pool.locate_key(ADDRESS)["replicas"][0]
        removed_lab = former_replica.split(".")[0]
        pool.stop_node(former_replica)
        labs = [node.split(".")[0] for node in pool.processes]
        list_replicas = lambda lab: pool.locate_key(f"{lab}:raw/key")["replicas"]
        require_within(lambda: all(former_replica not in list_replicas(lab) for lab in labs), 180, "the replacement")
        pool.stop_nodes(list_replicas("lab-00"))
        if is_control:
            pool.start_node(former_replica)
            pool.wait_until_listening([former_replica])
        sponsors = [node.split(".")[0] for node in pool.processes if node != former_replica][:2]
        result = pool.run_command(
            "pool", "publish", sign_offline(pool, "removal.toml", sponsors, "remove", removed_lab)
        )
        assert "fewer than three copies" in result.stderr, describe_result(result)
