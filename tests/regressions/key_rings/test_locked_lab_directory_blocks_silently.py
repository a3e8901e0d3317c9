"""A command must report that it waits for the lock of its lab directory. `--control` takes no lock."""

import fcntl
import subprocess

from regressions.harness.pool import Pool
from regressions.harness.support import wait_until


def test_locked_lab_directory_blocks_silently(is_control):
    with Pool(is_json=False) as pool:
        directory, error_path = pool.get_lab_directory(), pool.root / "stderr"
        with open(directory / "lab.lock") as lock, open(error_path, "w") as errors:
            if not is_control:
                fcntl.flock(lock, fcntl.LOCK_EX)
            command = pool.build_command("user", "add", "bob", "--offline", "--lab-dir", directory, lab=None)
            process = subprocess.Popen(command, stderr=errors)
            assert is_control or wait_until(lambda: "lab.lock" in error_path.read_text(), 60), "no message on stderr"
        assert process.wait(60) == 0, error_path.read_text()
