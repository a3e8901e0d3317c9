"""`sync --delete` must keep the keys of an unmounted disk, also if the run that uploaded them was interrupted."""

import subprocess

from regressions.harness.pool import Pool
from regressions.harness.support import MissedTriggerError, wait_until, write_files

FILE_COUNT = 3000


def check_sync(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()
        count_disk_keys = lambda: len(pool.query_checked("ls", "lab-00:raw/media/disk/"))
        pool.query_checked("namespace", "create", "raw")
        source = pool.root / "media"
        write_files(source, {"readme": b"text"})
        pool.query_checked("sync", "--delete", source, "lab-00:raw/media")

        # As with an automounter, the mount point exists only while the disk is mounted.
        disk = source / "disk"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", disk], check=True)
        pool.mounts.append(disk)
        write_files(disk, {f"{index:04}": b"scan" for index in range(FILE_COUNT)})
        upload = pool.start_command(
            "sync", "--delete", "--transfers", 2048 if is_control else 4, source, "lab-00:raw/media"
        )
        if not is_control:
            wait_until(lambda: count_disk_keys() >= 200, 100, 0.05)
            upload.terminate()
        if upload.wait() == 0 and not is_control:
            raise MissedTriggerError("the upload ended before the signal")
        assert upload.returncode == 0 or not is_control, f"the upload exited with {upload.returncode}"
        subprocess.run(["umount", disk], check=True)
        disk.rmdir()

        saved_count = count_disk_keys()
        result = pool.run_command("sync", "--delete", source, "lab-00:raw/media")
        if count_disk_keys() < saved_count:
            return (
                f"expected the {saved_count} keys of the unmounted disk to stay, and exit code 1; "
                f"got {count_disk_keys()} keys and exit code {result.returncode}"
            )


def test_sync_delete_forgets_mount_point(is_control):
    violation = check_sync(is_control)
    assert not violation, violation
