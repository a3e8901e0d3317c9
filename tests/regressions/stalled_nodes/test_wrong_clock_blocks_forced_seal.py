"""The clock of the shard's preferred node is 6 minutes ahead, and three replicas restart with empty disks.

The owner has a second node with a correct clock. With --control the clock is 4 minutes ahead.
"""

import signal
import time

from regressions.harness.clock_faults import shift_clock
from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

ADDRESS, REPAIR_TIMEOUT_SECONDS = "lab-00:data/key", 60


def check_repair(is_control):
    with Pool("--labs", 7, "--nodes-per-lab", 1, "--first-lab-nodes", 2) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        for _ in range(5):
            time.sleep(2)
            location = pool.locate_key(ADDRESS)
            writer = location["writer"]
            if writer in pool.environments:
                break
            pool.environments.clear()
            shift_clock(pool, writer, 240 if is_control else 360)
            for node in pool.list_lab_nodes("lab-00"):
                pool.stop_node(node, signal.SIGTERM)
            for node in pool.list_lab_nodes("lab-00"):
                pool.start_node(node)
            pool.run_checked("put", "-", ADDRESS, input_text="first")
        else:
            raise RuntimeError("the node with the shifted clock did not become the writer")
        pool.run_checked("put", "-", ADDRESS, input_text="before")
        pool.run_checked("get", ADDRESS)
        for replica in location["replicas"][:3]:
            pool.stop_node(replica)
            pool.erase_disk(replica)
        for replica in location["replicas"][:3]:
            pool.start_node(replica)
        is_writable = lambda: pool.run_command("put", "-", ADDRESS, input_text="after", timeout="5s").returncode == 0
        duration = measure_wait(is_writable, REPAIR_TIMEOUT_SECONDS)
        if duration is not None:
            print(f"a put was saved after {duration} s")
            return None
        print(f"status: {[problem for problem in pool.describe_problems() if 'lab-00' in problem]}")
        pool.stop_node(writer)
        pool.environments.clear()
        pool.start_node(writer)
        print(f"with a correct clock, a put was saved after {measure_wait(is_writable, 30)} s")
        return (
            f"expected a forced seal and a saved put, because all nodes are up; got no saved put in "
            f"{REPAIR_TIMEOUT_SECONDS} s while the clock of {writer} was 6 minutes ahead"
        )


def test_wrong_clock_blocks_forced_seal(is_control):
    violation = check_repair(is_control)
    assert not violation, violation
