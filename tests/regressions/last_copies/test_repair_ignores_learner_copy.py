"""While the owner is down, a learner copies its shard. That learner's node starts to drain, and the replicas lose their disks.

The control does not drain the node.
"""

import shutil
import signal
import time

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import HarnessError, measure_wait

VALUE = "the value that only the learner holds"
DESTROYED_NODES = [f"lab{index}.n0" for index in range(2, 6)]


def has_value(pool, node):
    paths = (pool.get_node_directory(node) / "data").glob("*.segment")
    return any(VALUE.encode() in path.read_bytes() for path in paths)


def check_pool(pool, is_control):
    pool.found_pool(6, 1)
    pool.run_client("lab0", "namespace", "create", "data", "--shared", should_check=True)
    pool.put_value("lab0", "data/key", VALUE, should_check=True)
    time.sleep(12)
    pool.stop_node("lab0.n0")

    # lab1 replaces a destroyed node. Without a writer, the replicas restore the copy count on the new one.
    pool.stop_node("lab1.n0", signal.SIGKILL)
    pool.deploy_node(pool.add_node("lab1", "n1"))
    pool.run_admin("lab1", "node", "retire", "n0", "--force")
    if measure_wait(lambda: has_value(pool, "lab1.n1"), 60) is None:
        raise HarnessError("lab1.n1 did not copy the shard")
    time.sleep(3)
    if not is_control:
        pool.run_admin("lab1", "node", "add", "n2", "--address", pool.allocate_address())
        pool.run_admin("lab1", "node", "drain", "n1")
    for node in DESTROYED_NODES:
        pool.stop_node(node, signal.SIGKILL)
        pool.erase_disk(node)
    for node in DESTROYED_NODES:
        pool.start_node(node)
    time.sleep(2)
    # The empty disks and lab0 lack lab1's newest node list.
    pool.start_node("lab0.n0")
    pool.wait_until_listening(DESTROYED_NODES)
    pool.run_admin("lab1", "lab", "publish")
    if not is_control:
        pool.deploy_node("lab1.n2")

    def read_value():
        shutil.rmtree(pool.directory / "lab0" / "state", ignore_errors=True)
        pool.run_client("lab0", "--timeout", "3s", "accept-loss")
        return pool.run_client("lab0", "--timeout", "3s", "get", "lab0:data/key")

    if measure_wait(lambda: read_value().stdout == VALUE, 60, 1) is not None:
        return None
    if pool.processes["lab1.n1"].poll() is not None or not has_value(pool, "lab1.n1"):
        raise HarnessError("lab1.n1 does not run or has no copy")
    repair = pool.run_client("lab0", "repair", "--force")
    time.sleep(4)
    result = read_value()
    notices = [
        problem["description"] for problem in pool.get_status()["problems"] if problem["kind"] == "quarantined_data"
    ]
    print(
        f"repair --force: exit code {repair.returncode}; get: exit code {result.returncode}: {result.stderr.strip()[:100]}; {notices}"
    )
    return "expected the repair to continue from the complete copy on the running node lab1.n1; the range stayed unavailable for 60 s"


def test_repair_ignores_learner_copy(is_control):
    with FoundedPool() as pool:
        violation = check_pool(pool, is_control)
    assert not violation, violation
