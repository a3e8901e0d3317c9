"""Two of a write's three replicas return to their directories of release 0.2.0, while its other holders are down.

Such a store records no mount, and its file times agree as in a disk image. `--control` keeps the current directories.
"""

import shutil
import time

import pytest

from regressions.harness.pool import Pool

from .support import restore_backups
from .test_upgrade_needs_five_members import ADDRESS, extract_fixture

KILL_PREFIX = ["strace", "-f", "-o/dev/null", "-P/proc/sys/kernel/random/boot_id", "-einject=openat:signal=KILL"]


@pytest.mark.requires_device("/proc/self/ns/time")
def test_pre_upgrade_images_lose_write_after_reboot(is_control):
    check_rollback(is_control, has_reboot=True)


@pytest.mark.requires_device("/proc/self/ns/time")
def test_interrupted_upgrade_loses_mark(is_control):
    """The first start after the reboot is killed when it reads the boot id, after it has opened the store."""
    check_rollback(is_control, has_reboot=True, is_interrupted=True)


@pytest.mark.xfail(strict=False, reason="the start equals the first one after the upgrade")
def test_pre_upgrade_images_lose_write_without_reboot(is_control):
    check_rollback(is_control, has_reboot=False)


def build_reboot_prefix():
    """Returns a command prefix for a time namespace whose boot time is later than all earlier file times."""
    time.sleep(3)  # The offset and the boot time are both rounded to seconds.
    uptime_seconds = int(time.clock_gettime(time.CLOCK_BOOTTIME))
    return ["unshare", "--time", f"--boottime=-{uptime_seconds}", "--fork", "--kill-child"]


def check_rollback(is_control, has_reboot, is_interrupted=False):
    with Pool() as pool:
        extract_fixture(pool)
        pool.start_nodes(pool.nodes)
        replicas = pool.locate_key(ADDRESS, timeout="60s")["replicas"]
        pool.stop_nodes(pool.nodes)
        extract_fixture(pool)
        restored, other_holders = replicas[:2], [replicas[2], *pool.list_lab_nodes("lab-00")]
        for node in restored:
            shutil.copytree(pool.get_data_directory(node), pool.root / node, copy_function=shutil.copy)
        pool.start_nodes(restored + other_holders)
        pool.save_value(ADDRESS, "new", timeout="60s")
        pool.stop_nodes(pool.processes)
        restore_backups(pool, [] if is_control else restored)
        prefix = build_reboot_prefix() if has_reboot else ()
        for node in restored if is_interrupted else []:
            pool.start_node(node, [*prefix, *KILL_PREFIX])
            pool.processes.pop(node).wait(60)
        for node in set(pool.nodes) - set(other_holders):
            pool.start_node(node, prefix if node in restored else ())
        config = pool.get_config()

        def read_value(timeout):
            shutil.rmtree(config.parent / "state", ignore_errors=True)
            return pool.get_value(ADDRESS, config, timeout)

        exit_code, value = read_value("10s")
        assert exit_code != 0 or value == "new", f"expected 'new' or a refusal, got {value!r}"
        pool.start_nodes(other_holders)
        assert read_value("60s") == (0, "new")
