"""Two replicas of a shard are down, so it depends on its running writer, which its lab drains and retires without `--force`.

Both commands must wait for a fourth replica. With `--control` no replica is down.
"""

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require_within

ADDRESS, LAB_COUNT = "lab-00:raw/key", 12
ROLES = ["replica", "learner"]


def test_retire_removes_needed_writer(is_control):
    with Pool(f"--labs={LAB_COUNT}", "--nodes-per-lab=1", "--first-lab-nodes=2", timeout="60s") as pool:
        lab_option = ["--lab-dir", pool.get_lab_directory()]
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared")
        pool.save_value(ADDRESS, "v1")
        # Both nodes drain, so that no other lab's shard needs the writer, and the writer stays.
        for name in ["n00", "n01"]:
            pool.run_checked("node", "drain", name, *lab_option)
        for name in ["n00", "n01"]:
            pool.run_checked("node", "drain", name, "--wait", *lab_option)
        count_copies = lambda node: sum(pool.get_metrics(node).get(f"{role}_shards", 1) for role in ROLES)
        require_within(
            lambda: not any(map(count_copies, pool.list_lab_nodes("lab-00"))), 180, "the copies to be dropped"
        )
        pool.wait_until_writers_are_stable("lab-00")
        pool.save_value(ADDRESS, "v2")
        pool.wait_until_replicated(ADDRESS)
        location = pool.locate_key(ADDRESS)
        stopped_nodes = [] if is_control else location["replicas"][:2]
        pool.stop_nodes(stopped_nodes)
        pool.save_value(ADDRESS, "v3")
        writer = pool.locate_key(ADDRESS)["writer"]
        retire_writer = lambda: pool.run_command("node", "retire", writer.split(".")[1], *lab_option)
        if not is_control:
            result = retire_writer()
            assert "as their writer" in result.stderr, describe_result(result)
            drain = pool.start_command("node", "drain", writer.split(".")[1], "--wait", *lab_option, text=True)
            assert any("shards of lab lab-00" in line for line in drain.stderr), "the drain has not waited"
            pool.save_value(ADDRESS, "v4")
            pool.start_nodes(stopped_nodes)
            assert drain.wait(180) == 0
        require_within(lambda: retire_writer().returncode == 0, 120, "the retirement")
        pool.stop_node(writer)
        pool.save_value(ADDRESS, "v5")
