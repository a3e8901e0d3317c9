"""Runs with `--exclude`, runs without state and disks with equal birth times must not make `sync --delete` delete
the keys of an absent disk.
"""

import os
import subprocess

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import require, write_files

FILES = {"a": "scan a", "b": "scan b", "c": "scan c"}


def start_pool(pool):
    pool.start_all()
    pool.run_checked("namespace", "create", "raw", "--shared")


def mount_disk(mount_point, subdirectory="."):
    mount_point.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", mount_point], check=True)
    write_files(mount_point / subdirectory, FILES)


def list_missing_names(pool, prefix):
    return [name for name in FILES if not pool.query_checked("ls", f"{prefix}/{name}")]


def test_sync_exclude_forgets_mount_point(is_control):
    """The run with `--exclude` has the state or none, and can have `--force`. `--control` leaves that run out."""
    with Pool(timeout="60s") as pool:
        start_pool(pool)
        for case in ["state", "no-state", "forced"]:
            source, address, config = pool.root / case, f"lab-00:raw/{case}", pool.create_client("lab-00")
            mount_disk(source / "disk")
            write_files(source, {"notes": "notes"})
            pool.run_checked("sync", source, address, "--delete", config=config)
            if not is_control:
                config = pool.create_client("lab-00") if case == "no-state" else config
                options = ["--delete", "--exclude=disk/", *["--force"] * (case == "forced")]
                pool.run_checked("sync", source, address, *options, config=config)
            subprocess.run(["umount", source / "disk"], check=True)
            (source / "disk").rmdir()
            result = pool.run_command("sync", source, address, "--delete", config=config)
            assert (result.returncode, list_missing_names(pool, f"{address}/disk")) == (1, []), case
            pool.run_checked("sync", source, address, "--delete", "--force", config=config)
            assert list_missing_names(pool, f"{address}/disk") == list(FILES), case


def test_stateless_sync_deletes_absent_disk(is_control):
    """A program writes below the empty mount point, and the first run uploads that file. `--control` keeps the state."""
    with Pool(timeout="60s") as pool:
        start_pool(pool)
        for case, subdirectory, first_options in [("above", "scans", ["--delete"]), ("source", ".", [])]:
            source, address = pool.root / case / subdirectory, f"lab-00:raw/{case}"

            def run_sync(*options):
                config = None if is_control else pool.create_client("lab-00")
                return pool.run_command("sync", source, address, *options, config=config).returncode

            mount_disk(pool.root / case, subdirectory)
            require(run_sync("--delete") == 0, "the first upload failed")
            subprocess.run(["umount", pool.root / case], check=True)
            write_files(source, {"new": "below the mount point", "old": "also there"})
            run_sync(*first_options)
            assert (run_sync("--delete"), list_missing_names(pool, address)) == (1, []), case
            # After `--force`, the directory is the source, and its files confirm it.
            assert (run_sync("--delete", "--force"), list_missing_names(pool, address)) == (0, list(FILES)), case
            (source / "old").unlink()
            assert (run_sync("--delete"), pool.query_checked("ls", f"{address}/old")) == (0, []), case


@pytest.mark.requires_device("/dev/loop-control")
def test_sync_delete_equal_birth_times(is_control):
    """Two disks are formatted in the same second, and have no UUID link. With `--control` the seconds differ."""
    with Pool(timeout="60s") as pool:
        start_pool(pool)
        if os.path.isdir("/dev/disk"):
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/disk"], check=True)
        source, exit_codes = pool.root / "disk", []
        source.mkdir()
        for index, files in enumerate([FILES, {"notes": "another disk"}]):
            image = pool.root / f"{index}.img"
            environment = os.environ | {"E2FSPROGS_FAKE_TIME": str(1_700_000_000 + index * is_control)}
            subprocess.run(["mkfs.ext4", "-q", "-I", "256", image, "16M"], check=True, env=environment)
            subprocess.run(["mount", "-o", "loop", image, source], check=True)
            write_files(source, files)
            exit_codes.append(pool.run_command("sync", "--delete", source, "lab-00:raw/disk").returncode)
            subprocess.run(["umount", source], check=True)
        assert (exit_codes, list_missing_names(pool, "lab-00:raw/disk")) == ([0, 1], [])
