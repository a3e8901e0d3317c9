"""`node ok-to-stop` must count only the members that can join a quorum."""

import json
import signal

from regressions.harness.disk_faults import set_disk_limit
from regressions.harness.network_faults import enable_firewall, partition_nodes
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require_within, wait_until


def check_stop(pool, node):
    return pool.run_command("node", "ok-to-stop", node)


def wait_until_stoppable(pool, node):
    require_within(lambda: check_stop(pool, node).returncode == 0, 120, f"ok-to-stop of {node}")


def list_problem_nodes(pool, kind):
    return {problem["node"] for problem in pool.list_problems(kind)}


def test_ok_to_stop_counts_full_replicas(is_control):
    """Two replicas of an idle shard are at `disk_limit_bytes`. `--control` sets a limit that they do not reach."""
    full_nodes, stopping_node, value = ["lab-01.n00", "lab-02.n00"], "lab-03.n00", "x" * 900_000
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared")
        for index in range(4):
            pool.save_value(f"lab-00:raw/key-{index}", value)
        pool.wait_until_replicated("lab-00:raw/key-0")
        for node in full_nodes:
            pool.stop_node(node, signal.SIGTERM)
            set_disk_limit(pool, node, 10**10 if is_control else 10**6)
            pool.start_node(node)
            require_within(lambda: pool.get_status().get("copy_counts", {}).keys() == {"5"}, 120, "five copies")
        if is_control:
            wait_until_stoppable(pool, stopping_node)
            pool.stop_node(stopping_node, signal.SIGTERM)
            pool.save_value("lab-00:raw/later", value)
            return
        require_within(lambda: list_problem_nodes(pool, "disk_full") == set(full_nodes), 120, "disk_full")
        result = check_stop(pool, stopping_node)
        assert result.returncode == 4, describe_result(result)
        assert set(full_nodes) <= set(json.loads(result.stdout)["missing_members"])
        pool.stop_node(stopping_node, signal.SIGTERM)
        is_reported = lambda: any(problem["owner"] == "lab-00" for problem in pool.list_problems("no_quorum"))
        assert wait_until(is_reported, 120), pool.describe_problems()


def test_ok_to_stop_counts_isolated_replica(is_control):
    """One replica is cut off from all nodes, but answers clients. `--control` kills it instead."""
    with Pool("--labs=8", "--nodes-per-lab=2", timeout="60s") as pool:
        enable_firewall(pool)
        pool.start_all()
        for lab in [f"lab-0{index}" for index in range(8)]:
            pool.run_checked("namespace", "create", "raw", "--shared", lab=lab)
        failed_node, stopping_node = pool.locate_key("lab-00:raw/key")["replicas"][:2]
        wait_until_stoppable(pool, stopping_node)
        if is_control:
            pool.stop_node(failed_node)
        else:
            partition_nodes(pool, [failed_node], [node for node in pool.nodes if node != failed_node])
        require_within(lambda: failed_node in list_problem_nodes(pool, "unreachable_node"), 120, "unreachable_node")
        result = check_stop(pool, stopping_node)
        assert result.returncode == 4, describe_result(result)
        assert failed_node in json.loads(result.stdout)["missing_members"]
