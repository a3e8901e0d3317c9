"""Retention must remove the unpinned old versions of a key, also if over 1,024 snapshots pin other versions of it."""

import jesper
import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result

ADDRESS = "lab-00:raw/index"


def collect_pinned_key(is_control):
    """Returns the result of `jesper gc`, and the number of expired versions that remain."""
    with Pool() as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        client = jesper.Client(pool.get_config(), timeout=60)
        for index in range(1020 if is_control else 1030):
            for value in (b"replaced", b"pinned"):
                client.put(ADDRESS, value)
            client.create_snapshot(f"hour-{index}", namespace="raw")
        pool.run_checked("namespace", "retention", "raw", "0s")
        result = pool.run_command("gc")
        rows = pool.query_checked("history", ADDRESS)
        return result, sum(row["state"] == "live" and row["version"] % 2 == 1 for row in rows)


def test_retention_stops_at_1024_ranges(is_control):
    result, retained_count = collect_pinned_key(is_control)
    is_reported = result.returncode != 0 or result.stderr
    assert retained_count == 0 or is_reported, (
        f"{retained_count} expired versions remain after {describe_result(result)}"
    )


@pytest.mark.xfail(reason="open bug")
def test_retention_keeps_versions_beyond_1024_ranges(is_control):
    result, retained_count = collect_pinned_key(is_control)
    assert retained_count == 0, f"{retained_count} expired versions remain after {describe_result(result)}"
