"""A slow client writes 2 s after the time of `restore --before`, which must undo that write or refuse the key.

`--control` uses a correct clock.
"""

import time

from regressions.deletion.test_restore_misdates_version import restore_before
from regressions.deletion.test_restore_time import ADDRESS, run_with_clock_offset
from regressions.harness.pool import Pool


def test_restore_trusts_date_within_age_precision(is_control):
    check_slow_author(0 if is_control else -8, idle_seconds=10)


def test_restore_trusts_date_beyond_request_id_retention(is_control):
    """A writer accepts a request id from 10 minutes before its shard's last write, however long ago that was."""
    check_slow_author(0 if is_control else -610, idle_seconds=20)


def check_slow_author(offset_seconds, idle_seconds):
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        pool.save_value(ADDRESS, "first")
        time.sleep(idle_seconds)
        restore_time = time.time()
        time.sleep(2)
        run_with_clock_offset(pool, offset_seconds, "put", "-", ADDRESS)
        result = restore_before(pool, restore_time)
        value = pool.get_value(ADDRESS, None, "60s")
        assert result.returncode or value == (0, "first"), f"expected the first value or a refusal; got {value}"
