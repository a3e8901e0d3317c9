"""Two administrative commands each run while the nodes that the other one reaches are down. --control stops no node."""

from regressions.harness.membership import copy_lab_directory, run_lab_command
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require_within


def run_on_disjoint_nodes(pool, is_control, first_command, second_command):
    """Runs `first_command` on the nodes with an odd index, and `second_command` on the others. Returns their results."""
    odd_nodes, even_nodes = ([], []) if is_control else (pool.nodes[1::2], pool.nodes[::2])
    pool.stop_nodes([node for node in even_nodes if node in pool.processes])
    results = [first_command()]
    pool.stop_nodes(odd_nodes)
    pool.start_nodes(even_nodes)
    pool.wait_until_listening(even_nodes)
    results.append(second_command())
    pool.start_nodes(odd_nodes)
    pool.wait_until_listening(odd_nodes)
    print(*map(describe_result, results), sep="\n")
    paths = [pool.get_node_directory(node) / "pool.updates" for node in pool.nodes]
    require_within(lambda: len({path.exists() and path.read_bytes() for path in paths}) == 1, 120, "equal memberships")
    return results


def test_disjoint_commands_replace_node_change(is_control):
    """Each change is either confirmed and kept, or refused without an effect."""
    with Pool() as pool:
        pool.start_all()
        first_copy, second_copy = copy_lab_directory(pool, "first"), copy_lab_directory(pool, "second")

        def add_two_nodes():
            for port in [1, 2]:
                arguments = ["node", "add", f"spare-{port}", "--address", f"127.0.0.1:{port}"]
                result = run_lab_command(pool, second_copy, *arguments)
            return result

        set_weight = lambda: run_lab_command(pool, first_copy, "node", "set", "n00", "--weight", "150")
        results = run_on_disjoint_nodes(pool, is_control, set_weight, add_two_nodes)
        weights = {row["node"]: row["weight"] for row in pool.query_checked("node", "list")}
        actual = [result.returncode for result in results], weights["lab-00.n00"], "lab-00.spare-2" in weights
        assert actual == (([0, 0], 150, True) if is_control else ([4, 4], 100, False))


def check_two_removals(pool, is_control, expected_counts, *flags):
    for lab in ["lab-05", "lab-06"]:
        steps = [["remove", lab, "-o", f"{lab}.toml"], *[["sign", f"{lab}.toml"]] * 3]
        for index, step in enumerate(steps):
            pool.run_checked("pool", *step, "--offline", "--lab-dir", pool.get_lab_directory(f"lab-0{index}"))
    publish_first = lambda: pool.run_command("pool", "publish", "lab-05.toml", *flags)
    publish_second = lambda: pool.run_command("pool", "publish", "lab-06.toml", *flags, lab="lab-02")
    results = run_on_disjoint_nodes(pool, is_control, publish_first, publish_second)
    success_count = sum(result.returncode == 0 for result in results)
    lab_count = sum(row["state"] != "removed" for row in pool.query_checked("pool", "labs"))
    assert (success_count, lab_count) in expected_counts, f"got {success_count} removals and {lab_count} labs"


def test_forced_removals_leave_five_labs(is_control):
    with Pool("--labs=7", "--nodes-per-lab=1") as pool:
        pool.start_all()
        check_two_removals(pool, is_control, [(1, 6) if is_control else (0, 7)], "--force")


def test_divided_labs_confirm_two_removals(is_control):
    with Pool("--labs=7", "--nodes-per-lab=2") as pool:
        # Each removal must reach both nodes of its lab, so those get indexes of equal parity.
        nodes = pool.nodes[:10] + ["lab-06.n00", "lab-05.n00", "lab-06.n01", "lab-05.n01"]
        pool.node_directories = {node: pool.node_directories[node] for node in nodes}
        # The partition exists from the start, and --force skips the check of the remaining copies.
        first_nodes = nodes if is_control else nodes[1::2]
        pool.start_nodes(first_nodes)
        pool.wait_until_listening(first_nodes)
        # The side with the first node of each lab has the quorum.
        check_two_removals(pool, is_control, [(1, 6)], "--force")
