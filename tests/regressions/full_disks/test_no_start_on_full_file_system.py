"""A node that serves reads on a full ext4 file system cannot start again, because it recreates `jobs/scratch`.

The control leaves the file systems as they are.
"""

import signal
import time

import jesper
import pytest

from regressions.harness.disk_faults import fill_file_system, mount_ext4, use_unprivileged_user
from regressions.harness.pool import Pool
from regressions.harness.support import MIB, measure_wait

ADDRESS = "lab-00:raw/key"


def check_scenario(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, is_text=False, timeout="5s") as pool:
        full_nodes = pool.nodes[1:4]
        for node in full_nodes:
            mount_ext4(pool, node, 300 * MIB)
        use_unprivileged_user(pool)
        pool.start_all()
        client = jesper.Client(str(pool.get_config()), timeout=10)
        client.create_namespace("raw", shared=True)
        client.put(ADDRESS, b"saved")
        time.sleep(3)
        for node in [] if is_control else full_nodes:
            fill_file_system(pool, node, is_root=True)
        time.sleep(2)

        def is_readable():
            return pool.run_command("stat", ADDRESS, lab="lab-05", timeout="3s").returncode == 0

        if measure_wait(is_readable, 20) is None:
            raise RuntimeError("the key is unreadable before the restarts")
        for node in full_nodes:
            pool.stop_node(node, signal.SIGTERM)
            pool.start_node(node)
            time.sleep(3)
        read_result = "succeeds" if measure_wait(is_readable, 20) is not None else "is refused"
        exited_nodes = [node for node in full_nodes if pool.processes[node].poll() is not None]
        for node in exited_nodes[:1]:
            print(pool.read_log(node).splitlines()[-1])
        print(
            f"expected 3 restarted nodes and a successful read; got exited nodes {exited_nodes}, and a read that {read_result}"
        )
        return int(bool(exited_nodes) or read_result != "succeeds")


@pytest.mark.requires_device("/dev/loop-control")
def test_no_start_on_full_file_system(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
