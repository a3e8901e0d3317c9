"""`rm --purge --if-version N` that exits with 5 (version conflict) must not have removed any value."""

import os
import re
import signal
import time

from regressions.harness.pool import Pool


def check_purge(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()
        pool.query_checked("namespace", "create", "raw")
        # A stopped process can hold a lock in its state directory, so the purge has its own.
        config_path = pool.directory / "lab-00/purge-client.toml"
        config = (pool.directory / "lab-00/client.toml").read_text()
        config_path.write_text(re.sub(r'state_directory = "[^"]*"', 'state_directory = "purge-state"', config))
        old_value = os.urandom(1000 if is_control else 4 << 20)
        # A concurrent put arrives after 1, 2, 3, ... short time slices of the purge.
        slice_count = 0
        for attempt_index in range(120):
            address, slice_count = f"lab-00:raw/result{attempt_index}", slice_count + 1
            pool.query_checked("put", "-", address, input_bytes=old_value)
            pool.query_checked("put", "-", address, input_bytes=b"version 2")
            purge = pool.start_command(
                "--timeout",
                "60s",
                "rm",
                "--purge",
                "--if-version",
                2,
                address,
                config=pool.get_lab_directory() / config_path.name,
            )
            for _ in range(slice_count):
                purge.send_signal(signal.SIGCONT)
                time.sleep(0.001)
                purge.send_signal(signal.SIGSTOP)
            put = pool.run_command("--timeout", "60s", "put", "--if-version", 2, "-", address, input_bytes=b"version 3")
            purge.send_signal(signal.SIGCONT)
            if purge.wait(90) == 0:
                slice_count //= 2
                continue
            if (purge.returncode, put.returncode) != (5, 0):
                raise RuntimeError(f"the exit codes of rm and put are {purge.returncode} and {put.returncode}")
            result = pool.run_command("get", "--version", 1, address)
            if result.stdout != old_value:
                states = [row["state"] for row in pool.query_checked("history", address)]
                return (
                    f"expected version 1 to be readable after `rm --purge --if-version 2` exited with 5; "
                    f"got exit code {result.returncode} from `get --version 1`, while `history` lists the states {states}"
                )
            pool.query_checked("rm", "--purge", address)


def test_purge_conflict_destroys_versions(is_control):
    violation = check_purge(is_control)
    assert not violation, violation
