"""A node finds an older copy of its store at `data_directory`, while its node directory is current."""

import shutil
import signal
import subprocess

from regressions.harness.pool import Pool
from regressions.harness.support import require_within, wait_until

from .support import ADDRESS, copy_directories, create_backups
from .test_missing_mounts import assert_stop, check_start_without_disks, mount_directory, read_files, save_first_value
from .test_upgrade_needs_five_members import extract_fixture


def restore_data_directory(pool, node):
    shutil.rmtree(pool.get_data_directory(node))
    shutil.move(pool.root / node, pool.get_data_directory(node))


def test_used_store_below_mount_point(is_control):
    """Three used stores are copied to new disks, so their mount points hold the originals."""

    def copy_used_store_to_disk(pool, node):
        mount_point, disk = pool.get_data_directory(node), pool.root / f"{node}.disk"
        pool.start_node(node)
        pool.wait_until_listening([node])
        require_within(lambda: any(mount_point.glob("*.segment")), 60, f"{node} to write to its store")
        pool.stop_node(node, signal.SIGTERM)
        subprocess.run(["cp", "-a", mount_point, disk], check=True)
        mount_directory(disk, mount_point)
        pool.mounts.append(mount_point)
        return disk

    check_start_without_disks(is_control, copy_used_store_to_disk)


def test_restored_pool_hides_loss(is_control):
    check_restored_pool(is_control, signal.SIGTERM)


def test_pool_restored_after_crash_hides_loss(is_control):
    check_restored_pool(is_control, signal.SIGKILL)


def check_restored_pool(is_control, stop_signal):
    """All data directories return from backups that precede a saved write. `--control` keeps the current ones."""
    with Pool(timeout="60s") as pool:
        save_first_value(pool)
        pool.wait_until_replicated(ADDRESS)
        create_backups(pool, pool.nodes)
        pool.save_value(ADDRESS, "new")
        pool.wait_until_replicated(ADDRESS)
        pool.stop_nodes(pool.nodes, stop_signal)
        for node in [] if is_control else pool.nodes:
            restore_data_directory(pool, node)
            if stop_signal == signal.SIGTERM:
                pool.start_node(node)
                assert_stop(pool, node, "holds an older copy of the store")
                pool.format_new_disk(node)
        pool.start_nodes(pool.nodes)
        read_value = lambda timeout: pool.get_value(ADDRESS, pool.create_client("lab-01"), timeout)
        if is_control:
            assert read_value("60s") == (0, "new")
            return

        def is_loss_reported():
            assert read_value("1s")[0] != 0, "a client read the restored value before accept-loss"
            pool.run_command("repair", "--force", config=pool.create_client("lab-00"), timeout="3s")
            problems = pool.get_status(config=pool.create_client("lab-00"))["problems"]
            return any(problem["kind"] == "possible_loss" for problem in problems)

        def accept_loss_and_read():
            pool.run_command("accept-loss", config=pool.create_client("lab-00"), timeout="10s")
            return read_value("3s") == (0, "old")

        assert wait_until(is_loss_reported, 180), pool.describe_problems()
        assert wait_until(accept_loss_and_read, 120), read_value("3s")


def test_unused_store_adopted_at_upgrade(is_control):
    """A node of an earlier release has run on a copy of its new store. It first starts without that copy's disk."""
    with Pool(timeout="60s") as pool:
        extract_fixture(pool)
        node = pool.nodes[-1]
        mount_point = pool.get_data_directory(node)
        copy_directories(pool, [node])
        # Those releases never changed `identity` after `node add`.
        for path in mount_point.iterdir():
            if path.name != "identity":
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        if not is_control:
            (mount_point / "jesper.lock").touch()
            files = read_files(mount_point)
            pool.start_node(node)
            assert_stop(pool, node, "holds only an unused store")
            assert read_files(mount_point) == files
        restore_data_directory(pool, node)
        pool.start_node(node)
        pool.wait_until_listening([node])
        assert not (mount_point / "quarantine").exists()
