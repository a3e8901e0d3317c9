"""A file of 2 MiB is saved, and grows to 96 MiB. Its second `put` is killed after about half of the chunks, and is
repeated with the same state directory. The repetition must skip the saved chunks.

With `--control` the first 2 MiB are not saved first, so the put is no append.
"""

import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import require

MIB, BASE_CHUNK_COUNT, CHUNK_COUNT, ADDRESS = 1 << 20, 2, 96, "lab-00:raw/recording"


def count_written_chunks(pool):
    """Includes the chunks that are purged, because `watch` also lists tombstones."""
    return len(pool.run_checked("watch", "lab-00:_chunks/", "--once", timeout="20s").stdout.splitlines())


def interrupt_put(pool, path):
    command = [pool.binary, "--config", pool.directory / "lab-00" / "client.toml", "put", path, ADDRESS]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    pool.clients.append(process)
    while process.poll() is None:
        time.sleep(0.02)
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        if count_written_chunks(pool) >= CHUNK_COUNT // 3:
            process.kill()
            process.wait()
        process.send_signal(signal.SIGCONT)
    time.sleep(2)
    require(
        (process.returncode == -signal.SIGKILL), f"the put exited with {process.returncode} before its interruption"
    )


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="an interrupted append is not resumed", strict=False)
def test_interrupted_append_starts_again(is_control):
    directory = Path(tempfile.gettempdir())
    path, contents = directory / "recording", os.urandom(CHUNK_COUNT * MIB)
    with Pool("--labs", "6", "--nodes-per-lab", "1", timeout="3s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", timeout="20s")
        if not is_control:
            path.write_bytes(contents[: BASE_CHUNK_COUNT * MIB])
            pool.run_checked("put", path, ADDRESS, timeout="20s")
        path.write_bytes(contents)
        interrupt_put(pool, path)
        saved_count = count_written_chunks(pool)
        pool.run_checked("put", path, ADDRESS, timeout="20s")
        resent_count = count_written_chunks(pool) - CHUNK_COUNT
        print(f"{saved_count} chunks were saved at the interruption; {resent_count} were sent again")
        print(pool.query_json("du", "lab-00:raw", timeout="20s")[-1])
        assert resent_count <= saved_count // 2, (
            f"expected the put to skip {saved_count} saved chunks; it sent and stored {resent_count} again"
        )
