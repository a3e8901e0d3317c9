"""One replica lists each of its shards seven times in its status."""

from regressions.harness.certificates import sign_offline
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require_within

ADDRESS = "lab-00:raw/key"


def test_repeated_status_entries_accuse_honest_lab(is_control):
    """It also marks them as forked, except with `--control`."""
    with Pool(timeout="60s") as pool:
        for node in pool.nodes:
            lie = "repeated-reports" if is_control else "repeated-fork-reports"
            pool.start_node(node, lie=lie if node == "lab-05.n00" else None)
        pool.wait_until_listening(pool.nodes)
        pool.run_checked("namespace", "create", "raw", "--shared")
        pool.save_value(ADDRESS, "saved")
        pool.wait_until_replicated(ADDRESS)

        def has_five_copies():
            status = pool.get_status()
            assert "forked_shard" not in [problem["kind"] for problem in status["problems"]], status["problems"]
            return status.get("copy_counts", {}).keys() == {"5"}

        require_within(has_five_copies, 120, "a status with the reports of all replicas")


def test_repeated_status_entries_pass_removal_check(is_control):
    """Two replicas are down, and the lab of a third is removed. With `--control` nobody lies."""
    with Pool("--labs=9", "--nodes-per-lab=1", "--sponsor-count=2", timeout="60s") as pool:
        pool.start_all()
        labs = [node.split(".")[0] for node in pool.nodes]
        for lab in labs:
            pool.run_checked("namespace", "create", "raw", "--shared", lab=lab)
        replica_sets = [set(pool.locate_key(f"{lab}:raw/key")["replicas"]) for lab in labs]
        lying_node, removed_node, *stopped_nodes = sorted(replica_sets[0])[:4]
        pool.stop_node(lying_node)
        pool.start_node(lying_node, lie=None if is_control else "repeated-reports")
        pool.wait_until_healthy(120)
        pool.stop_nodes(stopped_nodes)
        pool.save_value(ADDRESS, "saved")
        sponsors = [node.split(".")[0] for node in pool.processes if node != removed_node][:2]
        path = sign_offline(pool, "removal.toml", sponsors, "remove", removed_node.split(".")[0])
        result = pool.run_command("pool", "publish", path)
        shard_count = sum(replicas >= {removed_node, *stopped_nodes} for replicas in replica_sets)
        assert f"leave {shard_count} shards with fewer than three copies" in result.stderr, describe_result(result)
