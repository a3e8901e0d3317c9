"""Another program fills the btrfs file systems of three replicas while one client overwrites a key with 500 bytes at a
time. Puts may be refused, but that key must stay readable, because the commits in flight are far below the reserve of
8 MiB. With `--control` the file systems are ext4.
"""

import contextlib
import os
import shutil
import subprocess
import threading
import time

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait, require, wait_until

ADDRESS = "lab-00:raw/key"


def move_to_new_file_system(pool, node, file_system):
    image, mount_point = pool.directory / f"{node}.img", pool.directory / node
    with open(image, "wb") as file:
        file.truncate(256 << 20)
    mount_point.mkdir()
    subprocess.run([f"mkfs.{file_system}", "-q", image], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
    pool.mounts.insert(0, mount_point)
    shutil.move(pool.get_node_directory(node) / "data", mount_point / "data")
    path = pool.get_node_directory(node) / "node.toml"
    path.write_text(path.read_text().replace('data_directory = "data"', f'data_directory = "{mount_point}/data"'))
    return mount_point


def fill_file_system(mount_point):
    """Allocates all free space at once, and keeps allocating what is freed, until the filler is deleted."""
    subprocess.run(["mountpoint", "-q", mount_point], check=True)
    with open(mount_point / "filler", "wb") as filler:
        offset = 0
        while os.fstat(filler.fileno()).st_nlink:
            for byte_count in (64 << 20, 8 << 20, 1 << 20, 64 << 10, 4096):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(filler.fileno(), offset, byte_count)
                        offset += byte_count
            time.sleep(0.2)


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="on btrfs, the reserve takes only one batch", strict=False)
def test_reserve_unusable_on_btrfs(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", timeout="3s") as pool:
        mount_points = [
            move_to_new_file_system(pool, node, "ext4" if is_control else "btrfs") for node in pool.nodes[1:4]
        ]
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared", timeout="20s")
        pool.run_checked("put", "-", ADDRESS, input_text="v" * 500, timeout="20s")
        script = 'while :; do head -c 500 /dev/urandom | "$0" --config "$1" --timeout 3s put - "$2"; done'
        pool.clients.append(
            subprocess.Popen(
                ["sh", "-c", script, pool.binary, pool.directory / "lab-00/client.toml", ADDRESS],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        )
        time.sleep(1)
        for mount_point in mount_points:
            threading.Thread(target=fill_file_system, args=(mount_point,), daemon=True).start()
        time.sleep(3)
        require(
            wait_until(lambda: pool.run_command("put", "-", "lab-00:raw/other", input_text="v").returncode == 4, 30),
            "puts succeed although three of five replicas have no free space",
        )
        pool.clients[0].kill()
        if wait_until(lambda: pool.run_command("get", ADDRESS).returncode == 0, 30, 1):
            return
        result = pool.run_command("get", ADDRESS)
        for mount_point in mount_points:
            (mount_point / "filler").unlink()
        seconds = measure_wait(lambda: pool.run_command("get", ADDRESS).returncode == 0, 40, 1)
        raise AssertionError(
            f"expected exit code 0 from get, got {result.returncode} for 30 s: {result.stderr[:160]}. "
            f"It succeeded {seconds} s after the filler was deleted"
        )
