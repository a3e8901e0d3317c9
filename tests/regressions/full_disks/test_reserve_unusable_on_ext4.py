"""When a root process fills an ext4 file system, deleting `reserve` gives an unprivileged node no space.

The commits in flight then never complete, and their keys cannot be read. In the control, the node's own user fills it.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import jesper
import pytest

from regressions.harness.disk_faults import fill_file_system, mount_ext4, use_unprivileged_user
from regressions.harness.pool import Pool
from regressions.harness.support import MIB, wait_until

KEY_COUNT = 4
VALUE_BYTES = 900_000
READ_TIMEOUT_SECONDS = 30


def check_scenario(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, is_text=False, timeout="5s") as pool:
        full_nodes = pool.nodes[1:4]
        for node in full_nodes:
            mount_ext4(pool, node, 300 * MIB)
        use_unprivileged_user(pool)
        pool.start_all()
        client = jesper.Client(str(pool.get_config()), timeout=4)
        client.create_namespace("raw", shared=True)
        addresses = [f"lab-00:raw/{index}" for index in range(KEY_COUNT)]
        for address in addresses:
            client.put(address, b"saved before the file systems filled")

        def overwrite_until_refused(address):
            for _ in range(20):
                try:
                    client.put(address, os.urandom(VALUE_BYTES))
                except jesper.UnavailableError:
                    return

        # The replicas are paused so that the commits are in flight when the file systems fill.
        with ThreadPoolExecutor(KEY_COUNT) as executor:
            for node in full_nodes:
                pool.processes[node].send_signal(signal.SIGSTOP)
            futures = [executor.submit(overwrite_until_refused, address) for address in addresses]
            with ThreadPoolExecutor(len(full_nodes)) as fillers:
                list(fillers.map(lambda node: fill_file_system(pool, node, not is_control), full_nodes))
            for node in full_nodes:
                pool.processes[node].send_signal(signal.SIGCONT)
            for future in futures:
                future.result()

        def is_readable(address):
            return pool.run_command("stat", address, lab="lab-05", timeout="2s").returncode == 0

        wait_until(lambda: all(map(is_readable, addresses)), READ_TIMEOUT_SECONDS, 1)
        unreadable_count = sum(not is_readable(address) for address in addresses)
        print("files of one full node:", sorted(path.name for path in pool.get_data_directory(full_nodes[0]).iterdir()))
        print(
            f"expected all {KEY_COUNT} keys to be readable with {KEY_COUNT * VALUE_BYTES} bytes in flight and a reserve of 8 MiB; "
            f"got {unreadable_count} unreadable keys after {READ_TIMEOUT_SECONDS} s"
        )
        return int(unreadable_count > 0)


@pytest.mark.requires_device("/dev/loop-control")
def test_reserve_unusable_on_ext4(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
