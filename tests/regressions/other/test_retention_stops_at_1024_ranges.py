"""Retention must remove the unpinned old versions of a key, also if over 1,024 snapshots pin other versions of it."""

from regressions.harness.pool import Pool

ADDRESS = "lab-00:raw/index"


def check_retention(is_control):
    snapshot_count = 1020 if is_control else 1030
    with Pool(is_text=False) as pool:
        pool.start_all()
        pool.query_checked("namespace", "create", "raw")
        for index in range(snapshot_count):
            for value in (b"replaced", b"pinned"):
                pool.query_checked("put", "-", ADDRESS, input_bytes=value)
            pool.query_checked("snapshot", "create", f"hour-{index}", "--namespace", "raw")
        pool.query_checked("namespace", "retention", "raw", "0s")
        result = pool.run_command("gc")
        retained_count = sum(
            row["state"] == "live" and row["version"] % 2 == 1 for row in pool.query_checked("history", ADDRESS)
        )
        if retained_count > 0 and result.returncode == 0 and not result.stderr:
            return f"expected no expired version, or an error; got {retained_count} of {snapshot_count}, and exit code 0 with {result.stdout.decode().strip()}"


def test_retention_stops_at_1024_ranges(is_control):
    violation = check_retention(is_control)
    assert not violation, violation
