"""`sync --delete --follow-symlinks` must keep the keys of a linked disk that another file system has replaced."""

import subprocess

from regressions.harness.pool import Pool
from regressions.harness.support import write_files

FILE_COUNT = 100


def check_sync(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()

        def mount_disk(contents_by_name):
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", disk], check=True)
            write_files(disk, contents_by_name)

        pool.query_checked("namespace", "create", "raw")
        source = pool.root / "project"
        write_files(source, {"readme": b"text"})
        # The control mounts the disk inside the source, without a link.
        disk = source / "scans" if is_control else pool.root / "disk"
        disk.mkdir()
        pool.mounts.append(disk)
        if not is_control:
            (source / "scans").symlink_to(disk)
        mount_disk({f"old{index:03}": b"scan" for index in range(FILE_COUNT)})
        command = ("sync", "--delete", "--follow-symlinks", source, "lab-00:raw/project")
        pool.query_checked(*command)

        subprocess.run(["umount", disk], check=True)
        mount_disk({"unrelated": b"text"})
        result = pool.run_command(*command)
        key_count = len(pool.query_checked("ls", "lab-00:raw/project/scans/old"))
        if key_count < FILE_COUNT:
            return f"expected the {FILE_COUNT} keys of the replaced disk to stay, and exit code 1; got {key_count} keys and exit code {result.returncode}"


def test_sync_delete_linked_disk(is_control):
    violation = check_sync(is_control)
    assert not violation, violation
