"""`sync --delete` must keep its keys if another file system than in earlier runs is mounted at the source.

Both file systems are FUSE mounts (`rclone mount` of local directories), as with sshfs or ntfs-3g.
`--control` mounts a tmpfs as the second one.
"""

import contextlib
import os
import subprocess

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import require_within


@contextlib.contextmanager
def mount_volume(volume, mount_point, uses_fuse):
    volume.mkdir()
    process = None
    if uses_fuse:
        process = subprocess.Popen(
            ["rclone", "--config", os.devnull, "mount", volume, mount_point], stderr=subprocess.DEVNULL
        )
    else:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", mount_point], check=True)
    try:
        require_within(mount_point.is_mount, 20, "the mount")
        for index in range(20):
            (mount_point / f"{volume.name}-{index}.dat").write_text(str(index))
        yield
    finally:
        subprocess.run(["umount", "--lazy", mount_point])
        if process:
            process.kill()
            process.wait()


def check_replacement(pool, is_control):
    source = pool.root / "source"
    source.mkdir()
    pool.run_checked("namespace", "create", "raw")
    command = [pool.binary, "--config", str(pool.get_config()), "sync", "--delete", source, "lab-00:raw/backup"]
    with mount_volume(pool.root / "first", source, uses_fuse=True):
        subprocess.run(command, check=True, capture_output=True)
    with mount_volume(pool.root / "second", source, uses_fuse=not is_control):
        result = subprocess.run(command, capture_output=True, text=True)
    key_count = len(pool.run_checked("ls", "lab-00:raw/backup/first-").stdout.splitlines())
    if (key_count, result.returncode) == (20, 1):
        return []
    return [
        f"expected 20 keys and exit code 1; got {key_count} keys and exit code {result.returncode}: {result.stdout.strip()}"
    ]


@pytest.mark.requires_device("/dev/fuse")
def test_sync_delete_misses_replaced_fuse_mount(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_replacement(pool, is_control)
    assert not violation, violation
