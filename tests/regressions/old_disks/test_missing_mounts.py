"""A node's data disk is missing at its start, or changes while it runs. The node must stop, and change no store."""

import os
import shutil
import signal
import subprocess

from regressions.harness.disk_faults import mount_tmpfs
from regressions.harness.pool import Pool
from regressions.harness.support import MIB, require_within, wait_until

from .support import ADDRESS

# More than one segment, so that the node creates files.
LARGE_VALUE_BYTES = 40 * MIB


def mount_directory(source, mount_point):
    subprocess.run(["mount", "--bind", source, mount_point], check=True)


def unmount_directory(mount_point):
    subprocess.run(["umount", "--lazy", mount_point], check=True)


def move_store_to_disk(pool, node):
    """Moves the store of the stopped `node` to another directory, mounts that in its place, and returns it."""
    disk, mount_point = pool.root / f"{node}.disk", pool.get_data_directory(node)
    mount_point.rename(disk)
    mount_point.mkdir()
    mount_directory(disk, mount_point)
    pool.mounts.append(mount_point)
    return disk


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def assert_stop(pool, node, message):
    assert wait_until(lambda: pool.processes[node].poll() is not None, 60), f"{node} still runs"
    assert pool.processes.pop(node).returncode == 1 and message in pool.read_log(node), pool.read_log(node)[-600:]


def save_first_value(pool):
    pool.start_all()
    pool.run_checked("namespace", "create", "data", "--shared")
    pool.save_value(ADDRESS, "old")


def check_start_without_disks(is_control, prepare_disk):
    """The three replicas of a saved write start before their disks are mounted, except with `--control`."""
    with Pool(timeout="60s") as pool:
        holders, lagging = pool.nodes[1:4], pool.nodes[4:]
        disks = [prepare_disk(pool, node) for node in holders]
        save_first_value(pool)
        pool.wait_until_healthy()
        pool.stop_nodes(lagging, signal.SIGTERM)
        pool.save_value(ADDRESS, "new")
        pool.stop_nodes(holders, signal.SIGTERM)
        pool.start_nodes(lagging)
        for node, disk in [] if is_control else zip(holders, disks):
            mount_point = pool.get_data_directory(node)
            unmount_directory(mount_point)
            files = read_files(mount_point)
            pool.start_node(node)
            assert_stop(pool, node, f"jesper node replace-disk --dir {pool.get_node_directory(node)}")
            assert read_files(mount_point) == files
            mount_directory(disk, mount_point)
        pool.start_nodes(holders)
        assert pool.get_value(ADDRESS, pool.create_client("lab-01"), "60s") == (0, "new")
        pool.wait_until_healthy()


def test_start_before_mount_loses_write(is_control):
    check_start_without_disks(is_control, move_store_to_disk)


def test_start_on_store_below_mount_point_loses_write(is_control):
    """The new store was copied to its disk before the first start, so the mount point holds the original."""

    def copy_store_to_disk(pool, node):
        mount_tmpfs(pool, node, 256 * MIB)
        disk = pool.root / f"{node}.disk"
        disk.mkdir()
        mount_directory(pool.get_data_directory(node), disk)
        pool.mounts.append(disk)
        return disk

    check_start_without_disks(is_control, copy_store_to_disk)


def test_late_mount_corrupts_store(is_control):
    """A replica runs on a replacement store when its first disk is mounted over that. `--control` mounts nothing."""
    with Pool(timeout="60s") as pool:
        node = pool.nodes[1]
        disk, mount_point = move_store_to_disk(pool, node), pool.get_data_directory(node)
        save_first_value(pool)
        pool.stop_node(node, signal.SIGTERM)
        unmount_directory(mount_point)
        pool.format_new_disk(node)
        pool.start_node(node)
        require_within(lambda: node in pool.locate_key(ADDRESS)["replicas"] and pool.is_healthy(), 120, "the repair")
        files = read_files(disk)
        if not is_control:
            mount_directory(disk, mount_point)
        pool.run_checked("put", pool.write_file("large", os.urandom(LARGE_VALUE_BYTES)), "lab-00:data/large")
        if not is_control:
            assert_stop(pool, node, "mounted over")
            unmount_directory(mount_point)
            pool.start_node(node)
        assert read_files(disk) == files, "the node changed the store that was mounted over its own"
        pool.wait_until_healthy()
        assert not (mount_point / "quarantine").exists()


def test_detached_data_directory_keeps_node_running(is_control):
    """Four replicas lose their directories in different ways while they run, and then get them back."""
    with Pool(timeout="60s") as pool:
        nodes = pool.nodes[1:5]
        unmounted, renamed, replaced, emptied = map(pool.get_data_directory, nodes)
        disk = move_store_to_disk(pool, nodes[0])
        save_first_value(pool)
        if not is_control:
            unmount_directory(unmounted)
            renamed.rename(pool.root / "renamed")
            replaced.rename(pool.root / "replaced")
            replaced.mkdir()
            (emptied / "identity").rename(pool.root / "identity")
            for node in nodes:
                assert_stop(pool, node, "emptied, replaced, unmounted or mounted over")
            assert not renamed.exists() and not any(replaced.iterdir()) and not any(unmounted.iterdir())
            mount_directory(disk, unmounted)
            (pool.root / "renamed").rename(renamed)
            (pool.root / "replaced").rename(replaced)
            (pool.root / "identity").rename(emptied / "identity")
            pool.start_nodes(nodes)
        assert pool.get_value(ADDRESS, pool.create_client("lab-01"), "60s") == (0, "old")


def test_replace_disk_discards_no_store(is_control):
    """The command refuses a running node and an intact store, and permits only one new store."""
    with Pool(timeout="60s") as pool:
        node = pool.nodes[1]
        directory = pool.get_data_directory(node)
        replace_disk = lambda: pool.run_command("node", "replace-disk", "--dir", directory.parent, lab=None)
        save_first_value(pool)
        assert "locked" in replace_disk().stderr
        pool.stop_node(node, signal.SIGTERM)
        files, result = read_files(directory.parent), replace_disk()
        assert result.returncode == 1 and "still holds a store" in result.stderr
        assert read_files(directory.parent) == files
        for _ in range(0 if is_control else 2):
            shutil.rmtree(directory)
            pool.start_node(node)
            assert_stop(pool, node, "holds no store")
            assert not directory.exists()
            assert [replace_disk().returncode for _ in range(2)] == [0, 0]
            pool.start_node(node)
            pool.wait_until_listening([node])
            pool.wait_until_healthy(120)
            pool.stop_node(node, signal.SIGTERM)
        pool.start_node(node)
        pool.wait_until_healthy()
