"""The chunks of an interrupted `rm --purge` must be collected by retention, or be selected by `rm -r --purge --dry-run`.

`--control` does not interrupt the purge.
"""

import signal

from regressions.harness.pause_points import finish_paused_command, start_paused_command
from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until

ADDRESS, VERSION_COUNT = "lab-00:raw/scan", 100


def check_purge(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()

        def count_chunks():
            return len(pool.query_checked("ls", "lab-00:_chunks/"))

        pool.query_checked("namespace", "create", "raw", "--shared")
        for _ in range(VERSION_COUNT):
            pool.query_checked("put", "-", ADDRESS, input_bytes=b"x" * 1_100_000)
        purge = start_paused_command(pool, "before-chunk-purge", "rm", "--purge", ADDRESS)
        finish_paused_command(purge, None if is_control else signal.SIGKILL)
        require(is_control or count_chunks() > 0, "the interrupted purge has left no chunk")
        pool.query_checked("namespace", "retention", "raw", "1s")
        if wait_until(lambda: pool.query_checked("gc") and count_chunks() == 0, 30, 2):
            return None
        dry_run = pool.run_command("rm", "-r", "--purge", "--dry-run", "lab-00:raw/")
        if not dry_run.stdout:
            return (
                f"expected no chunk after 30 s with a retention of 1 s, or a dry run that selects the key; got {count_chunks()} "
                f"chunks and exit code {dry_run.returncode}: {dry_run.stderr.strip()}"
            )


def test_interrupted_purge_escapes_retention(is_control):
    violation = check_purge(is_control)
    assert not violation, violation
