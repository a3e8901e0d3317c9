"""`sync --delete` must keep the keys of a mount point of an earlier run that is not mounted now.

The mount is a bind mount within one file system, and the directory below it holds one placeholder file.
`--control` bind-mounts a directory of another file system.
"""

import subprocess

from regressions.harness.pool import Pool


def check_bind_mount(pool, is_control):
    source, volume = pool.root / "source", pool.root / "volume"
    mount_point = source / "scans"
    mount_point.mkdir(parents=True)
    volume.mkdir()
    (mount_point / "NOT_MOUNTED").write_text("placeholder")
    if is_control:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", volume], check=True)
    for index in range(20):
        (volume / f"{index}.dat").write_text(str(index))
    pool.run_checked("namespace", "create", "raw")
    command = [pool.binary, "--config", str(pool.get_config()), "sync", "--delete", source, "lab-00:raw/backup"]
    subprocess.run(["mount", "--bind", volume, mount_point], check=True)
    try:
        subprocess.run(command, check=True, capture_output=True)
    finally:
        subprocess.run(["umount", mount_point, *([volume] if is_control else [])], check=True)
    result = subprocess.run(command, capture_output=True, text=True)
    key_count = pool.run_checked("ls", "lab-00:raw/backup/scans/").stdout.count('.dat"')
    if (key_count, result.returncode) == (20, 1):
        return []
    return [
        f"expected 20 keys and exit code 1; got {key_count} keys and exit code {result.returncode}: {result.stdout.strip()}"
    ]


def test_sync_delete_misses_bind_mount(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_bind_mount(pool, is_control)
    assert not violation, violation
