"""Two of a saved write's three replicas start from an older disk image, while its other holders are down.

Nothing on their disks shows the rollback, and no running peer remembers a later log position.
`--control` keeps the current images.
"""

import shutil
import signal
import subprocess

import pytest

from regressions.harness.disk_faults import mount_ext4
from regressions.harness.pool import Pool
from regressions.harness.store_position import forget_store_positions
from regressions.harness.support import MIB, require

ADDRESS = "lab-00:data/key"


def copy_image(source, destination):
    subprocess.run(["cp", "--sparse=always", "--remove-destination", source, destination], check=True)


def create_snapshot(pool, node):
    """Freezes the file system during the copy, as a volume manager does. It stays mounted."""
    directory = pool.get_data_directory(node)
    require(directory.is_mount(), f"{directory} is not a mount point")
    subprocess.run(["fsfreeze", "--freeze", directory], check=True)
    try:
        copy_image(pool.root / f"{node}.img", pool.root / f"{node}.backup")
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", directory], check=True)


def restore_snapshot(pool, node):
    directory, image = pool.get_data_directory(node), pool.root / f"{node}.img"
    subprocess.run(["umount", directory], check=True)
    copy_image(pool.root / f"{node}.backup", image)
    subprocess.run(["mount", "-o", "loop", image, directory], check=True)


def roll_back_in_place(pool, node):
    """Like `zfs rollback`, this keeps the mount and the change time of `identity`."""
    directory, snapshot = pool.get_data_directory(node), pool.root / f"{node}.snapshot"
    snapshot.mkdir()
    subprocess.run(["mount", "-o", "loop", pool.root / f"{node}.backup", snapshot], check=True)
    list_files = lambda parent: [path for path in parent.iterdir() if path.is_file() and path.name != "identity"]
    for path in list_files(directory):
        path.unlink()
    for path in list_files(snapshot):
        shutil.copyfile(path, directory / path.name)
    subprocess.run(["umount", snapshot], check=True)


@pytest.mark.requires_device("/dev/loop-control")
def test_block_snapshots_lose_write(is_control):
    check_rollback(is_control, restore_snapshot)


@pytest.mark.requires_device("/dev/loop-control")
def test_rollbacks_without_new_mount_lose_write(is_control):
    check_rollback(is_control, roll_back_in_place)


def check_rollback(is_control, roll_back):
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
        for node in restored:
            create_snapshot(pool, node)
        pool.save_value(ADDRESS, "new", timeout="60s")
        pool.stop_nodes([writer, third_holder])
        pool.stop_nodes(restored, signal.SIGTERM)
        for node in [] if is_control else restored:
            roll_back(pool, node)
            forget_store_positions(pool, [node])
        pool.start_nodes([*restored, *replicas[3:]])
        read_value = lambda: pool.get_value(ADDRESS, pool.create_client("lab-01"), "10s")
        answers = [read_value()]
        pool.put_value(ADDRESS + "-2", "value", config=pool.create_client("lab-00"), timeout="10s")
        pool.start_nodes([writer, third_holder])
        answers.append(read_value())
        assert (0, "old") not in answers, f"expected 'new' or a refusal, got {answers}"
        assert pool.get_value(ADDRESS, pool.create_client("lab-01"), "60s") == (0, "new")


@pytest.mark.requires_device("/dev/loop-control")
def test_remounted_pool_serves_with_one_replica_down(is_control):
    """All machines but one reboot. `--control` keeps the mounts."""
    with Pool() as pool:
        members = pool.nodes[:-1]
        for node in members:
            mount_ext4(pool, node, 1024 * MIB)
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared", timeout="60s")
        pool.save_value(ADDRESS, "old", timeout="60s")
        pool.stop_nodes(pool.nodes)
        for node in [] if is_control else members:
            create_snapshot(pool, node)
            restore_snapshot(pool, node)
        pool.start_nodes(members)
        assert pool.get_value(ADDRESS, pool.create_client("lab-01"), "60s") == (0, "old")
        pool.save_value(ADDRESS, "new", timeout="60s")
