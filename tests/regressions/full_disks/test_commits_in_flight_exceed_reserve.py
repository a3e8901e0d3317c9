"""Another program fills three file systems while three shards have more than the reserve in flight.

The saved versions must stay readable. The control has less than the reserve in flight.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import jesper
import pytest

from regressions.harness.disk_faults import fill_file_system, mount_tmpfs
from regressions.harness.pool import Pool
from regressions.harness.support import MIB, wait_until


@pytest.mark.xfail(reason="open bug that depends on timing", strict=False)
def test_commits_in_flight_exceed_reserve(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1) as pool:
        full_nodes = pool.nodes[1:4]
        for node in full_nodes:
            mount_tmpfs(pool, node, 100 * MIB)
        pool.start_all()
        writes = []
        for lab in ["lab-00"] if is_control else ["lab-00", "lab-04", "lab-05"]:
            pool.run_checked("namespace", "create", "data", "--shared", lab=lab)
            addresses = [f"{lab}:data/{index}" for index in range(4 if is_control else 10)]
            client = jesper.Client(str(pool.get_config(lab)), timeout=10)
            client.put_many([(address, b"saved") for address in addresses])
            writes += [(client, address) for address in addresses]
        pool.signal_nodes(full_nodes, signal.SIGSTOP)
        with ThreadPoolExecutor(len(writes)) as executor:
            for client, address in writes:
                executor.submit(client.put, address, os.urandom(900_000))
        for node in full_nodes:
            fill_file_system(pool, node, is_root=True)
        pool.signal_nodes(full_nodes, signal.SIGCONT)

        def can_read():
            return all(pool.run_command("stat", address, timeout="3s").returncode == 0 for _, address in writes)

        assert wait_until(can_read, 30, 1)
