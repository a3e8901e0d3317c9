"""A job's environment archive must not keep other labs' nodes from starting again."""

import io
import shutil
import signal
import subprocess
import tarfile
import time

from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait, wait_until

# (module (func (export "_start")))
EMPTY_MODULE = b"\0asm\x01\0\0\0\x01\x04\x01\x60\0\0\x03\x02\x01\0\x07\x0a\x01\x06_start\0\0\x0a\x04\x01\x02\0\x0b"
# The systemd unit also runs a node as an unprivileged user.
UNPRIVILEGED_PREFIX = ["setpriv", "--reuid", "65534", "--regid", "65534", "--clear-groups"]


def write_archive(path, directory_type):
    """Writes `lib/data`, and then `lib/` with mode 0555. Pre-POSIX archives give a directory the type of a regular file."""
    with tarfile.open(path, "w", format=tarfile.GNU_FORMAT) as archive:
        file_entry, directory_entry = tarfile.TarInfo("lib/data"), tarfile.TarInfo("lib/")
        file_entry.size = 1
        archive.addfile(file_entry, io.BytesIO(b"x"))
        directory_entry.type, directory_entry.mode = directory_type, 0o555
        archive.addfile(directory_entry)


def check_system(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, is_json=False, is_text=False) as pool:
        pool.binary = shutil.copy(pool.binary, pool.root)
        subprocess.run(["chown", "-R", "65534:65534", pool.root], check=True)
        for node in pool.nodes:
            pool.start_node(node, UNPRIVILEGED_PREFIX)
        if measure_wait(pool.is_healthy, 60) is None:
            raise RuntimeError("the pool is not healthy 60 s after its start")
        pool.write_file("empty.wasm", EMPTY_MODULE)
        write_archive(pool.root / "environment.tar", tarfile.DIRTYPE if is_control else tarfile.AREGTYPE)
        submission = pool.run_command(
            "job", "submit", "empty.wasm", "--environment", "environment.tar", "--array", "0-49", "--wait"
        )
        print(submission.stderr)
        for node in pool.nodes:
            pool.stop_node(node, signal.SIGTERM)
            pool.start_node(node, UNPRIVILEGED_PREFIX)
            time.sleep(1)
        wait_until(pool.is_healthy, 10)
        stopped_nodes = [node for node in pool.nodes if pool.processes[node].poll() is not None]
        if stopped_nodes:
            message = (pool.get_node_directory(stopped_nodes[0]) / "node.log").read_text().splitlines()[-1]
            return f"expected all 6 nodes to restart, got {len(stopped_nodes)} that exit with: {message}"


def test_environment_blocks_node_restart(is_control):
    violation = check_system(is_control)
    assert not violation, violation
