"""Replaces a node's disk after the other labs have each replaced their node. The control keeps one of those nodes."""

import shutil

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import describe_status, measure_wait


def check_pool(pool, is_control):
    pool.found_pool(6, 1)
    pool.run_client("lab0", "namespace", "create", "raw", should_check=True)
    for lab in pool.labs[1:-1] if is_control else pool.labs[1:]:
        for other_lab in pool.labs:
            # Keeps every lab directory and client up to date, so that only the node's own files matter.
            pool.run_admin(other_lab, "user", "list")
        pool.deploy_node(pool.add_node(lab, "n1"))
        pool.run_admin(lab, "node", "drain", "n0", "--wait")
        pool.run_admin(lab, "node", "retire", "n0")
        pool.stop_node(f"{lab}.n0")
        shutil.rmtree(pool.get_node_directory(f"{lab}.n0"))
        pool.wait_until_healthy()
    pool.put_value("lab0", "raw/before", "1", should_check=True)

    pool.replace_disk("lab0.n0")
    if measure_wait(lambda: pool.get_status()["health"] == "healthy", 90, 1) is None:
        print(describe_status(pool.get_status(), 2))
        print("log:", pool.read_log("lab0.n0").splitlines()[-3:])
        write = pool.put_value("lab0", "raw/after", "2")
        return (
            f"expected the node with the empty data directory to rejoin; got {pool.get_status()['copy_counts']} shards "
            f"by copy count after 90 s, and exit code {write.returncode} for its lab's put"
        )
    return None


def test_new_disk_after_peer_replacement(is_control):
    with FoundedPool() as pool:
        violation = check_pool(pool, is_control)
    assert not violation, violation
