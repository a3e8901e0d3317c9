"""`restore --before` must select the correct version or refuse the key, whatever its author's clock shows.

`--control` uses correct clocks.
"""

import datetime
import time

from regressions.deletion.test_restore_time import ADDRESS, run_with_clock_offset
from regressions.harness.pool import Pool
from regressions.harness.support import MissedTriggerError, describe_result


def restore_before(pool, timestamp):
    date = datetime.datetime.fromtimestamp(timestamp, datetime.UTC).isoformat()
    result = pool.run_command("restore", "-r", "lab-00:raw/run", "--before", date, "--delete")
    assert result.returncode == 0 or "ambiguous" in result.stderr, describe_result(result)
    return result


def check_fast_author(offset_seconds, delay_seconds):
    """The restoration's time is `delay_seconds` after the end of a put whose clock is `offset_seconds` fast."""
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        started_at = time.time()
        run_with_clock_offset(pool, offset_seconds, "put", "-", ADDRESS)
        saved_at = time.time()
        if saved_at - started_at > 2:
            raise MissedTriggerError("the put took over 2 s, so its date can precede the restoration's time")
        time.sleep(delay_seconds + 2)
        result = restore_before(pool, saved_at + delay_seconds)
        value = pool.get_value(ADDRESS, None, "60s")
        assert value == (0, "other"), f"expected the older key to stay; got {value} after {describe_result(result)}"


def test_restore_deletes_key_of_slightly_fast_client(is_control):
    check_fast_author(0 if is_control else 9, 6)


def test_restore_misdates_version_within_one_second(is_control):
    check_fast_author(0 if is_control else 7, 6)


def test_restore_keeps_slow_write_on_idle_shard(is_control):
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        pool.save_value(ADDRESS, "first")
        time.sleep(30)
        restore_time = time.time()
        time.sleep(10)
        run_with_clock_offset(pool, 0 if is_control else -30, "put", "-", ADDRESS)
        result = restore_before(pool, restore_time)
        value = pool.get_value(ADDRESS, None, "60s")
        assert result.returncode or value == (0, "first"), f"expected the first value or a refusal; got {value}"
