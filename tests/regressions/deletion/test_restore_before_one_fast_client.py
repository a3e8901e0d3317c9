"""One client with a fast clock must not make `restore --before --delete` delete what other clients saved before that time."""

import datetime
import time

from regressions.deletion.test_restore_time import run_with_clock_offset
from regressions.harness.pool import Pool
from regressions.harness.support import write_files

FILE_COUNT = 50


def check_restore(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()
        for namespace in ("notes", "raw"):
            pool.query_checked("namespace", "create", namespace)
        # All nodes and all other commands have the correct time.
        run_with_clock_offset(pool, 0 if is_control else 240, "put", "-", "lab-00:notes/unrelated")
        write_files(pool.root / "source", {f"{index:02}": b"scan" for index in range(FILE_COUNT)})
        pool.query_checked("sync", pool.root / "source", "lab-00:raw/run")
        time.sleep(5)
        restore_time = datetime.datetime.now(datetime.UTC).isoformat()
        time.sleep(5)
        pool.query_checked("put", "-", "lab-00:raw/run/00", input_bytes=b"a mistake")
        result = pool.run_command("restore", "-r", "lab-00:raw/run", "--before", restore_time, "--delete")
        live_count = len(pool.query_checked("ls", "lab-00:raw/run/"))
        if live_count != FILE_COUNT:
            return f"expected the {FILE_COUNT} keys that were saved 5 s before TIME; got {live_count} live keys and exit code {result.returncode}"


def test_restore_before_one_fast_client(is_control):
    violation = check_restore(is_control)
    assert not violation, violation
