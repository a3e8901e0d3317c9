"""`sync` must not save a file that one long `write` call changes while it is read, or must repair it in the next run."""

import os
import subprocess
import sys

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

FILE_BYTES = 64 << 20
# One call overwrites the file in place, at a low priority on a busy processor.
WRITER_PROGRAM = """
import os, sys
contents, descriptor = b"N" * int(sys.argv[2]), os.open(sys.argv[1], os.O_WRONLY)
os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
os.sched_setaffinity(0, {int(sys.argv[3])})
os.write(descriptor, contents)
"""


def check_sync(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()
        pool.query_checked("namespace", "create", "raw")
        image, source = pool.root / "disk.img", pool.root / "source"
        source.mkdir()
        subprocess.run(["mkfs.ext4", "-q", image, "200M"], check=True, capture_output=True)
        subprocess.run(["mount", "-o", "loop", image, source], check=True)
        pool.mounts.append(source)
        path, processor = source / "array", max(os.sched_getaffinity(0))
        path.write_bytes(b"O" * FILE_BYTES)

        busy_process = subprocess.Popen(
            [sys.executable, "-c", f"import os\nos.sched_setaffinity(0, {{{processor}}})\nwhile True: pass"]
        )
        writer = subprocess.Popen([sys.executable, "-c", WRITER_PROGRAM, path, str(FILE_BYTES), str(processor)])
        pool.clients += [busy_process, writer]
        with open(path, "rb") as file:
            if not wait_until(lambda: os.pread(file.fileno(), 1, 0) == b"N", 60, 0.01):
                raise RuntimeError("the write did not start")

        def finish_write():
            busy_process.kill()
            os.sched_setscheduler(writer.pid, os.SCHED_OTHER, os.sched_param(0))
            if writer.wait(60) != 0:
                raise RuntimeError("the write failed")

        # In the control, the write ends before the first run.
        if is_control:
            finish_write()
        first_run = pool.start_command("sync", source, "lab-00:raw/data")
        if not is_control:
            # A correct run waits for the write, which can take minutes at its priority on a busy machine.
            wait_until(lambda: first_run.poll() is not None, 10, 0.05)
            finish_write()
        first_run.wait(150)
        summary = pool.query_checked("sync", source, "lab-00:raw/data")[0]
        stored = pool.run_command("get", "lab-00:raw/data/array").stdout
        if stored != path.read_bytes():
            return (
                f"expected the file's {FILE_BYTES} new bytes in the pool after a second `sync`; got {stored.count(b'N')} new and "
                f"{stored.count(b'O')} old bytes, exit code {first_run.returncode} from the first run, "
                f"and unchanged_count {summary['unchanged_count']} from the second"
            )


@pytest.mark.requires_device("/dev/loop-control")
def test_sync_saves_torn_file(is_control):
    violation = check_sync(is_control)
    assert not violation, violation
