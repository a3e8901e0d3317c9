"""Two replicas are killed. Another lab must read every new value through the running writer's barrier.

With `--control` only one replica is killed.
"""

from regressions.harness.pool import Pool

ADDRESS = "lab-00:data/key"


def test_other_lab_reads_with_three_replicas(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared", timeout="60s")
        pool.save_value(ADDRESS, "first", timeout="60s")
        location = pool.locate_key(ADDRESS)
        writer, replicas = location["writer"], location["replicas"]
        pool.stop_nodes(replicas[: 1 if is_control else 2])
        for value in ["second", "third"]:
            pool.save_value(ADDRESS, value, timeout="60s")
            commit_count = pool.get_metrics(writer)["signed_commits_total"]
            config = pool.create_client(replicas[4].split(".")[0])
            assert pool.get_value(ADDRESS, config, "60s") == (0, value)
            assert is_control or pool.get_metrics(writer)["signed_commits_total"] > commit_count, (
                "no barrier was signed"
            )
            assert "key" in pool.run_checked("ls", "lab-00:data/", config=config, timeout="60s").stdout
