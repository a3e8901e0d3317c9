"""`sync --delete` runs without its earlier state, and must keep the keys of a disk that is not mounted.

`--control` keeps the state.
"""

import subprocess

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, write_files

FILES = {"README": "equal on each disk", "a": "first scan", "b": "second scan"}


def mount_disk(pool, directory, files):
    directory.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", directory], check=True)
    pool.mounts.append(directory)
    write_files(directory, files)


def upload_first_disk(pool):
    """Returns the mount point, which is inside the source directory."""
    pool.start_all()
    pool.run_checked("namespace", "create", "data", "--shared")
    mount_point = pool.root / "source" / "disk"
    mount_disk(pool, mount_point, FILES)
    write_files(mount_point.parent, {"notes": "text"})
    pool.run_checked("sync", "--delete", mount_point.parent, "lab-00:data/")
    return mount_point


def assert_upload_keeps_keys(pool, is_control):
    config = None if is_control else pool.create_client("lab-00")
    result = pool.run_command("sync", "--delete", pool.root / "source", "lab-00:data/", config=config)
    deleted = [name for name in FILES if pool.run_command("get", f"lab-00:data/disk/{name}").returncode == 3]
    assert not deleted, (
        f"expected no deletion without --force; got the deleted keys {deleted} and {describe_result(result)}"
    )


def test_stateless_sync_accepts_other_disk_with_equal_file(is_control):
    with Pool() as pool:
        mount_disk(pool, upload_first_disk(pool), {"README": FILES["README"], "other": "third scan"})
        assert_upload_keeps_keys(pool, is_control)


def test_stateless_sync_deletes_removed_mount_point(is_control):
    with Pool() as pool:
        mount_point = upload_first_disk(pool)
        subprocess.run(["umount", mount_point], check=True)
        mount_point.rmdir()
        assert_upload_keeps_keys(pool, is_control)
