"""Another program takes all inodes of three replicas' file systems. Saved keys must stay readable, and puts must resume later.

The control takes no inodes.
"""

import contextlib
import itertools
import os

import jesper

from regressions.harness.disk_faults import mount_data_directory
from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

ADDRESS = "lab-00:data/key"


def take_all_inodes(directory):
    with contextlib.suppress(OSError):
        for index in itertools.count():
            (directory / f".other-{index}").touch()


def test_exhausted_inodes_block_reads(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1) as pool:
        full_nodes = pool.nodes[1:4]
        for node in full_nodes:
            mount_data_directory(pool, node, "-t", "tmpfs", "-o", "size=300m,nr_inodes=100,mode=700", "tmpfs")
        pool.start_all()
        client = jesper.Client(str(pool.get_config()), timeout=10)
        client.create_namespace("data", shared=True)
        pool.save_value(ADDRESS, "saved")
        for node in [] if is_control else full_nodes:
            take_all_inodes(pool.get_data_directory(node))
        assert is_control or wait_until(lambda: pool.list_problems("disk_full"), 30, 1)
        # These need a second segment.
        with contextlib.suppress(jesper.UnavailableError):
            for _ in range(50):
                client.put(ADDRESS, os.urandom(900_000))
        assert wait_until(lambda: pool.run_command("stat", ADDRESS, lab="lab-05", timeout="3s").returncode == 0, 45)
        for node in full_nodes:
            for path in pool.get_data_directory(node).glob(".other-*"):
                path.unlink()
        assert wait_until(lambda: pool.put_value(ADDRESS, "new", timeout="5s").returncode == 0, 45)
