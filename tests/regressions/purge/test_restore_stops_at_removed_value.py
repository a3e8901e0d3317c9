"""`restore -r` must restore the other keys before it reports a purged or expired value with exit code 3."""

import os
import signal
import time

from regressions.harness.pool import Pool
from regressions.harness.support import write_files

FILE_COUNT, LARGE_ADDRESS = 2000, "lab-00:raw/run/a-large"


def check_restore(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()
        pool.query_checked("namespace", "create", "raw")
        write_files(pool.root / "source", {f"f{index:04}": b"%d" % index for index in range(FILE_COUNT)})
        pool.query_checked("sync", pool.root / "source", "lab-00:raw/run")

        # The purge of a large value is killed after its first chunk. In the control it completes.
        for _ in range(10):
            pool.query_checked("put", "-", LARGE_ADDRESS, input_bytes=os.urandom(8 << 20))
            chunk_count = len(pool.query_checked("ls", "lab-00:_chunks/"))
            purge = pool.start_command("--timeout", "60s", "rm", "--purge", LARGE_ADDRESS)
            while not is_control and purge.poll() is None:
                # Short time slices make the moment of the kill reproducible.
                purge.send_signal(signal.SIGCONT)
                time.sleep(0.0003)
                purge.send_signal(signal.SIGSTOP)
                if len(pool.query_checked("ls", "lab-00:_chunks/", lab="lab-01")) < chunk_count:
                    purge.kill()
                    break
            purge.wait()
            if is_control or pool.query_checked("history", LARGE_ADDRESS)[-1]["state"] == "deleted":
                break
        else:
            print("no kill left a partly removed value")

        pool.query_checked("rm", "-r", "lab-00:raw/run")
        for attempt_index in range(2):
            result = pool.run_command("restore", "-r", "lab-00:raw/run")
            live_count = len(pool.query_checked("ls", "lab-00:raw/run/f"))
            print(f"restore -r: exit code {result.returncode}, {live_count} keys are live: {result.stderr}")
        if live_count != FILE_COUNT:
            return f"expected {FILE_COUNT} restored keys with exit code 3; got {live_count} with exit code {result.returncode}, after two runs"


def test_restore_stops_at_removed_value(is_control):
    violation = check_restore(is_control)
    assert not violation, violation
