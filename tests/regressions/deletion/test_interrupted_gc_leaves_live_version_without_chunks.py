"""`gc` is interrupted, and the owner then sets the retention to `forever`. Every version that `history` lists as live must
be readable, and `restore -r` must restore those that are. `--control` lets `gc` run on after the same change.
"""

import os
import signal
import time

import jesper

from regressions.harness.pool import Pool
from regressions.harness.support import MIB, describe_result, write_files

KEY_COUNT = 60


def check_scenario(is_control):
    """The signal can arrive between two batches, so the scenario has several attempts."""
    return next(filter(None, (check_attempt(is_control) for _ in range(6))), None)


def check_attempt(is_control):
    with Pool() as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        for size in (MIB + 1, 1):
            write_files(pool.root / "source", {f"{index:02}": os.urandom(size) for index in range(KEY_COUNT)})
            pool.run_checked("sync", pool.root / "source", "lab-00:raw/run")
        time.sleep(5)
        client = jesper.Client(str(pool.create_client("lab-00")))
        count_chunks = lambda: len(list(client.list("lab-00:_chunks/")))
        chunk_count = count_chunks()
        pool.run_checked("namespace", "retention", "raw", "1s")
        process = pool.start_command("gc")
        while count_chunks() == chunk_count and process.poll() is None:
            pass
        if not is_control:
            process.send_signal(signal.SIGINT)
        pool.run_checked("namespace", "retention", "raw", "forever")
        process.wait()
        pool.run_checked("gc")
        addresses = [f"lab-00:raw/run/{index:02}" for index in range(KEY_COUNT)]
        live = [address for address in addresses if pool.query_checked("history", address)[0]["state"] == "live"]
        failures = [
            result for address in live if (result := pool.run_command("get", address, "--version", 1)).returncode
        ]
        result = pool.run_command("restore", "-r", "lab-00:raw/run", "--version", 1)
        print(
            f"{len(live)} live, {len(failures)} unreadable; restored {len(result.stdout.splitlines())}, {describe_result(result)}"
        )
        if failures:
            return f"expected {len(live)} readable live versions; got {len(failures)} failures such as {describe_result(failures[0])}"


def test_interrupted_gc_leaves_live_version_without_chunks(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
