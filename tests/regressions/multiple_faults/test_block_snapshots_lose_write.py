"""Two of a saved write's three replicas start from an older disk image, while its other holders are down.

An image keeps the change times of its files, so a node cannot detect the copy. `--control` keeps the current images.
"""

import signal
import subprocess

import pytest

from regressions.harness.disk_faults import mount_ext4
from regressions.harness.pool import Pool
from regressions.harness.support import MIB

ADDRESS = "lab-00:data/key"


def copy_image(pool, node, source, destination):
    """Unmounts the data directory of the stopped `node` during the copy."""
    directory = pool.get_data_directory(node)
    subprocess.run(["umount", directory], check=True)
    subprocess.run(["cp", "--sparse=always", "--remove-destination", source, destination], check=True)
    subprocess.run(["mount", "-o", "loop", pool.root / f"{node}.img", directory], check=True)


@pytest.mark.requires_device("/dev/loop-control")
@pytest.mark.xfail(reason="open bug that depends on timing", strict=False)
def test_block_snapshots_lose_write(is_control):
    with Pool() as pool:
        writer, *replicas = pool.nodes
        restored, third_holder = replicas[:2], replicas[2]
        for node in restored:
            mount_ext4(pool, node, 1024 * MIB)
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        pool.save_value(ADDRESS, "old")
        pool.wait_until_healthy()
        pool.stop_nodes(replicas[3:])
        pool.stop_nodes(restored, signal.SIGTERM)
        for node in restored:
            copy_image(pool, node, pool.root / f"{node}.img", pool.root / f"{node}.backup")
        pool.start_nodes(restored)
        pool.save_value(ADDRESS, "new", timeout="60s")
        pool.stop_nodes([writer, third_holder])
        pool.stop_nodes(restored, signal.SIGTERM)
        for node in [] if is_control else restored:
            copy_image(pool, node, pool.root / f"{node}.backup", pool.root / f"{node}.img")
        pool.start_nodes([*restored, *replicas[3:]])
        read_value = lambda: pool.get_value(ADDRESS, pool.create_client("lab-01"), "10s")
        answers = [read_value()]
        pool.put_value(ADDRESS + "-2", "value", config=pool.create_client("lab-00"), timeout="10s")
        pool.start_nodes([writer, third_holder])
        answers.append(read_value())
        assert (0, "old") not in answers, f"expected 'new' or a refusal, got {answers}"
