"""Two nodes start from each other's data directory. Both must refuse, and work again once the directories are back."""

from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until

ADDRESS = "lab-00:data/key"


def check_swapped_directories(is_control):
    with Pool("--labs", 6) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        pool.save_value(ADDRESS, "value")
        nodes = pool.list_lab_nodes("lab-01")[:2]
        first, second = (pool.get_node_directory(node) / "data" for node in nodes)

        def swap_directories():
            first.rename(pool.root / "swapped")
            second.rename(first)
            (pool.root / "swapped").rename(second)

        pool.stop_nodes(nodes)
        if not is_control:
            swap_directories()
            pool.start_nodes(nodes)
            if not wait_until(lambda: all(pool.processes[node].poll() is not None for node in nodes), 30):
                return "expected both nodes to refuse the other's data directory, but one still runs after 30 s"
            require(all("belongs to another node" in pool.read_log(node) for node in nodes), "no error names the cause")
            swap_directories()
        pool.start_nodes(nodes)
        pool.wait_until_healthy()
        require(pool.get_value(ADDRESS, pool.create_client("lab-01")) == (0, "value"), "the value is not readable")


def test_swapped_data_directories(is_control):
    violation = check_swapped_directories(is_control)
    assert not violation, violation
