"""`sync --delete` must keep the keys of an unmounted disk, also if the run that uploaded them was interrupted."""

import itertools
import signal
import subprocess

from regressions.harness.pause_points import finish_paused_command, start_paused_command
from regressions.harness.pool import Pool
from regressions.harness.support import require, write_files

FILE_COUNT = 3000


def check_sync(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()
        config = pool.create_client("lab-00")
        count_disk_keys = lambda: len(pool.query_checked("ls", "lab-00:raw/media/disk/", config=config))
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
        arguments = ["sync", "--delete", source, "lab-00:raw/media"]
        if is_control:
            pool.run_checked(*arguments, "--transfers", 2048)
        else:
            transfer_indexes = itertools.count()
            should_pause = lambda: next(transfer_indexes) >= 200 and count_disk_keys() >= 200
            upload = start_paused_command(
                pool, "before-sync-transfer", *arguments, "--transfers", 4, should_pause=should_pause
            )
            exit_code = finish_paused_command(upload, signal.SIGTERM)
            require(exit_code == -signal.SIGTERM, f"the upload exited with {exit_code}")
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
