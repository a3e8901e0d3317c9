"""A command must end within its timeout while another command with the same client config is suspended."""

import signal
import subprocess
import time

from regressions.harness.pool import Pool
from regressions.harness.support import write_files

MAX_WAIT_SECONDS = 45


def check_timeout(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()
        pool.query_checked("namespace", "create", "raw", "--shared")
        pool.query_checked("put", "-", "lab-00:raw/key", input_bytes=b"value")
        write_files(pool.root / "source", {f"{index:05}": b"scan" for index in range(20_000)})
        upload = pool.start_command("sync", "--transfers", 16, pool.root / "source", "lab-00:raw/scans")
        for attempt_index in range(60):
            time.sleep(0.02)
            if upload.poll() is not None:
                break
            # The effect of Ctrl-Z. The control reads with another state directory.
            upload.send_signal(signal.SIGSTOP)
            reader = pool.start_command(
                "--timeout", "2s", "get", "lab-00:raw/key", lab="lab-01" if is_control else "lab-00"
            )
            try:
                reader.wait(MAX_WAIT_SECONDS)
            except subprocess.TimeoutExpired:
                upload.send_signal(signal.SIGCONT)
                reader.wait(30)
                return (
                    f"expected `get --timeout 2s` to return a value or an error; got neither for {MAX_WAIT_SECONDS} s after suspension "
                    f"{attempt_index + 1} of `sync`, and exit code {reader.returncode} once `sync` continued"
                )
            upload.send_signal(signal.SIGCONT)
            if reader.returncode != 0:
                break


def test_suspended_command_blocks_others(is_control):
    violation = check_timeout(is_control)
    assert not violation, violation
