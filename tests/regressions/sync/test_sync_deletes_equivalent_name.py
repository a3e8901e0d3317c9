"""A download to a file system that treats the NFC and NFD forms of a name as one entry.

With --control the file system compares names as bytes.
"""

import os
import tempfile
from pathlib import Path

import pytest

from regressions.harness.normalizing_file_system import NormalizingFileSystem
from regressions.harness.pool import Pool

COMPOSED_NAME, DECOMPOSED_NAME = "M\u00fcller", "Mu\u0308ller"


def list_contents(directory):
    return sorted(path.read_text() for path in directory.rglob("*") if path.is_file())


def check_downloads(directory, is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", timeout="3s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", timeout="20s")
        (directory / "backing").mkdir()
        mount_point, failures = directory / "mount", []
        NormalizingFileSystem(pool, directory / "backing", mount_point, not is_control)

        # The destination has a directory in the decomposed form, and the keys have the composed form.
        source, destination = directory / "source", mount_point / "mirror"
        (source / COMPOSED_NAME).mkdir(parents=True)
        for index in range(3):
            (source / COMPOSED_NAME / f"{index}.csv").write_text(f"row {index}")
        os.makedirs(destination / DECOMPOSED_NAME)
        (destination / DECOMPOSED_NAME / "0.csv").write_text("row 0")
        pool.run_checked("sync", source, "lab-00:raw/mirror", timeout="20s")
        result = pool.run_command("sync", "--delete", "lab-00:raw/mirror", destination, timeout="20s")
        print("sync --delete:", result.returncode, result.stdout.strip(), result.stderr.strip())
        if result.returncode == 0 and list_contents(destination) != list_contents(source):
            failures.append(f"--delete: expected {list_contents(source)}, got {list_contents(destination)}")

        # Two keys select one entry.
        for name, value in [(COMPOSED_NAME, "first"), (DECOMPOSED_NAME, "second")]:
            pool.run_checked("put", "-", f"lab-00:raw/pair/{name}.csv", input_text=value, timeout="20s")
        result = pool.run_command("sync", "--transfers", "1", "lab-00:raw/pair", mount_point / "pair", timeout="20s")
        print("sync of two keys:", result.returncode, result.stdout.strip(), result.stderr.strip())
        if result.returncode == 0 and list_contents(mount_point / "pair") != ["first", "second"]:
            failures.append(f"two keys: expected both values or a failure, got {list_contents(mount_point / 'pair')}")
        if is_control and result.returncode != 0:
            raise RuntimeError(result.stderr)
        return "exit code 0; " + "; ".join(failures) if failures else None


@pytest.mark.requires_device("/dev/fuse")
def test_sync_deletes_equivalent_name(is_control):
    violation = check_downloads(Path(tempfile.mkdtemp()), is_control)
    assert not violation, violation
