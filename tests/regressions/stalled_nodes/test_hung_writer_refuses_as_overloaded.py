"""The running writer's log sync hangs, and its unwritten commits reach their limit of 128 MiB.

The lab's other node is healthy, so writes must make progress. With --control the disk does not hang.
"""

import os
import time

from regressions.harness.disk_faults import hang_disk
from regressions.harness.pool import Pool
from regressions.harness.support import MIB, describe_result, wait_until

ADDRESS = "lab-00:data/key"


def test_hung_writer_refuses_as_overloaded(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--first-lab-nodes=2") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        # The preferred writer can still take over from the node that started first.
        time.sleep(6)
        pool.save_value(ADDRESS, "first")
        if not is_control:
            hang_disk(pool, pool.locate_key(ADDRESS)["writer"])
        print(describe_result(pool.run_command("put", "-", ADDRESS + "-large", input_bytes=os.urandom(135 * MIB))))
        assert wait_until(lambda: pool.put_value(ADDRESS, "second").returncode == 0, 90), pool.describe_problems()
