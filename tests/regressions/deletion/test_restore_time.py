"""`restore --before` must select the right version or refuse the key, whichever client's clock is wrong."""

import datetime
import subprocess
import time

from regressions.harness.clock_faults import build_clock_environment
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require

ADDRESS = "lab-00:raw/run/a"


def run_with_clock_offset(pool, offset_seconds, *arguments):
    command, environment = pool.build_command(*arguments), build_clock_environment(offset_seconds)
    result = subprocess.run(command, env=environment, input="other", capture_output=True, text=True)
    require(result.returncode == 0, f"{arguments} gave {describe_result(result)}")


def test_restore_before_keeps_named_version(is_control):
    """The second version's request id predates its `modified_at`, which `--trust-dates` compares.

    `--control` uses correct clocks.
    """
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        pool.save_value(ADDRESS, "first")
        time.sleep(1.1)  # `history` shows whole seconds.
        run_with_clock_offset(pool, 0 if is_control else 5, "put", "-", "lab-00:raw/unrelated")
        pool.save_value(ADDRESS, "second")
        (date,) = (row["modified"] for row in pool.query_checked("history", ADDRESS) if row["version"] == 2)
        pool.run_checked("restore", ADDRESS, "--before", date, "--trust-dates")
        assert pool.get_value(ADDRESS, None, "60s") == (0, "first"), f"version 2 of {date} was not undone"


def test_restore_age_uses_local_clock(is_control):
    """The restoring client's clock is 280 s fast, unless `--control` is given."""
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        pool.save_value(ADDRESS, "new")
        arguments = ["restore", "-r", "lab-00:raw/run", "--delete"]
        if not is_control:
            # The same client can have written this date 280 s ago, before an outage.
            command = pool.build_command(*arguments, "--before=2min")
            result = subprocess.run(command, env=build_clock_environment(280), capture_output=True, text=True)
            assert result.returncode == 1 and "ambiguous" in result.stderr, describe_result(result)
            assert pool.get_value(ADDRESS, None, "60s") == (0, "new")
        run_with_clock_offset(pool, 0 if is_control else 280, *arguments, "--before=8min")
        assert pool.get_value(ADDRESS, None, "60s")[0] == 3, "a key that is newer than 8min was not deleted"


def test_restore_after_outage_deletes_older_keys(is_control):
    """A fast client advances the key's date, and its attested age omits an outage. `--control` stops no node."""
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        run_with_clock_offset(pool, 240, "put", "-", "lab-00:raw/unrelated")
        pool.save_value(ADDRESS, "old")
        time.sleep(5)
        restore_time = datetime.datetime.now(datetime.UTC).isoformat()
        stopped = [] if is_control else pool.nodes
        pool.stop_nodes(stopped)
        time.sleep(30)
        pool.start_nodes(stopped)
        pool.wait_until_healthy()
        result = pool.run_command("restore", "-r", "lab-00:raw/run", "--before", restore_time, "--delete")
        assert pool.get_value(ADDRESS, None, "60s") == (0, "old"), f"the key is lost after {describe_result(result)}"
        assert result.returncode == 0 or "cannot determine" in result.stderr, describe_result(result)


def test_restore_before_keeps_slow_client_write(is_control):
    """A slow client's version inherits the date of its shard's previous write. `--control` uses a correct clock."""
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        pool.save_value(ADDRESS, "good")
        time.sleep(5)
        restore_time = datetime.datetime.now(datetime.UTC).isoformat()
        time.sleep(20)
        run_with_clock_offset(pool, 0 if is_control else -240, "put", "-", ADDRESS)
        result = pool.run_command("restore", ADDRESS, "--before", restore_time)
        if result.returncode == 0 or is_control:
            assert pool.get_value(ADDRESS, None, "60s") == (0, "good"), describe_result(result)
        else:
            assert "cannot determine" in result.stderr, describe_result(result)
