"""`sync --delete` must keep the keys of a replaced disk whose root has no birth time and no /dev/disk/by-uuid entry.

`--control` uses 256-byte inodes, which have a birth time.
"""

import subprocess
import time

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import write_files

FILE_COUNT = 20


def check_sync(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()
        pool.query_checked("namespace", "create", "raw")
        source = pool.root / "source"
        source.mkdir()
        pool.mounts.append(source)
        for name in ("first", "second"):
            contents, image = pool.root / name, pool.root / f"{name}.img"
            write_files(contents, {f"{name}{index:02}": name.encode() for index in range(FILE_COUNT)})
            subprocess.run(
                ["mkfs.ext4", "-q", "-I", "256" if is_control else "128", "-d", contents, image, "8M"],
                check=True,
                capture_output=True,
            )
            subprocess.run(["mount", "-o", "loop", image, source], check=True)
            result = pool.run_command("sync", "--delete", source, "lab-00:raw/data")
            subprocess.run(["umount", source], check=True)
            if name == "first" and result.returncode != 0:
                raise RuntimeError(f"the first sync failed: {result.stderr}")
            time.sleep(1.2)
        key_count = len(pool.query_checked("ls", "lab-00:raw/data/first"))
        if key_count < FILE_COUNT:
            return f"expected the {FILE_COUNT} keys of the replaced disk to stay, and exit code 1; got {key_count} keys and exit code {result.returncode}"


@pytest.mark.requires_device("/dev/loop-control")
def test_sync_delete_misses_disk_without_birth_time(is_control):
    violation = check_sync(is_control)
    assert not violation, violation
