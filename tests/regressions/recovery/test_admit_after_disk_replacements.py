"""Admits a lab to a healthy pool in which nodes had their disks replaced earlier. The control only restarts them."""

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import describe_status, measure_wait


def check_pool(pool, is_control):
    pool.found_pool(6, 1)
    # At least three of these four nodes are among the five replicas of any new lab's first shard.
    for node in [f"lab{index}.n0" for index in range(4)]:
        if is_control:
            pool.stop_node(node)
            pool.start_node(node)
        else:
            pool.replace_disk(node)
        pool.wait_until_healthy()
    pool.admit_lab("gauss", 1)
    results = []

    def is_writable():
        results.append(pool.run_client("gauss", "--timeout", "5s", "namespace", "create", "raw"))
        return results[-1].returncode == 0

    if measure_wait(is_writable, 60) is None:
        print(results[-1].stderr.strip())
        print(describe_status(pool.get_status()))
        return (
            f"expected the admitted lab to write with all nodes up; got exit code {results[-1].returncode} for 60 s, "
            f"and health {pool.get_status()['health']}"
        )
    if measure_wait(lambda: pool.get_status()["health"] == "healthy", 30) is None:
        return f"expected a healthy pool; got {describe_status(pool.get_status())}"
    return None


def test_admit_after_disk_replacements(is_control):
    with FoundedPool() as pool:
        violation = check_pool(pool, is_control)
    assert not violation, violation
