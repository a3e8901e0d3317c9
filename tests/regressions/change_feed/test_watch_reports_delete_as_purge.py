"""After retention has expired a deleted key's value, watch must still give its tombstone the state that history gives it.

The control sets no retention period.
"""

from regressions.harness.pool import Pool
from regressions.harness.support import require_within

ADDRESS = "lab-00:raw/key"


def test_watch_reports_delete_as_purge(is_control):
    with Pool() as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        pool.save_value(ADDRESS, "pinned")
        pool.run_checked("snapshot", "create", "first")
        pool.save_value(ADDRESS, "second")
        pool.run_checked("rm", ADDRESS)
        if not is_control:
            pool.run_checked("namespace", "retention", "raw", "1s")
            require_within(lambda: pool.query_checked("history", ADDRESS)[1]["state"] == "purged", 60, "the expiry")
        pool.run_checked("get", ADDRESS, "--version", 1)
        rows = [pool.query_checked("history", ADDRESS)[-1], pool.query_checked("watch", "lab-00:raw/", "--once")[0]]
        expected, actual = ({name: row[name] for name in ("version", "state")} for row in rows)
        assert "is deleted" in pool.run_command("get", ADDRESS).stderr
        assert expected == actual, (
            f"expected {expected} from watch, as in history; got {actual}, and from get: {pool.run_command('get', ADDRESS).stderr}"
        )
