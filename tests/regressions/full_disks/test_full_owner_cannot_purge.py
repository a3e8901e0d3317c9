"""The writer is down, and the owner's only other node is at its disk limit. That node must take over, so that a purge applies.

The control has no disk limit.
"""

import jesper

from regressions.harness.disk_faults import set_disk_limit
from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

ADDRESS = "lab-00:data/key"


def test_full_owner_cannot_purge(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--first-lab-nodes", 2) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        writer = pool.locate_key(ADDRESS)["writer"]
        (other,) = set(pool.list_lab_nodes("lab-00")) - {writer}
        pool.stop_node(other)
        # More commits than a replica keeps in its tail.
        client = jesper.Client(str(pool.get_config()), timeout=30)
        for index in range(200):
            client.put(ADDRESS, str(index).encode())
        if not is_control:
            set_disk_limit(pool, other, 1000)
        pool.stop_node(writer)
        pool.start_node(other)
        assert wait_until(lambda: pool.run_command("rm", "--purge", ADDRESS, timeout="10s").returncode == 0, 60, 1)
        pool.start_node(writer)
        assert wait_until(lambda: pool.put_value(ADDRESS, "new", timeout="10s").returncode == 0, 90, 1)
