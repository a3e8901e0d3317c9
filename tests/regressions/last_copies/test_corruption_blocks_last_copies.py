"""One old version is corrupt on every replica that keeps its disk. The other keys must become usable again.

`--control` corrupts nothing.
"""

import pytest

from regressions.harness.disk_faults import count_occurrences, overwrite_marker
from regressions.harness.pool import Pool
from regressions.harness.support import require_within, wait_until

ADDRESS, VALUE = "lab-00:data/intact", "the intact value"
CORRUPT_KEY, CORRUPT_VALUE = "the-corrupt-key", "the corrupt value"


def check_repair(survivor_count, marker, has_parity=False):
    """Overwrites the first occurrence of `marker` in each survivor's log, unless it is None."""
    with Pool() as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared", timeout="60s")
        for value in [CORRUPT_VALUE, "current"]:
            pool.save_value(f"lab-00:data/{CORRUPT_KEY}", value, timeout="60s")
        for _ in range(2):
            pool.save_value(ADDRESS, VALUE, timeout="60s")
        survivors, destroyed = pool.nodes[1 : 1 + survivor_count], pool.nodes[1 + survivor_count :]
        require_within(
            lambda: all(count_occurrences(pool, node, VALUE.encode()) >= 2 for node in survivors), 60, "the copies"
        )
        pool.stop_nodes(destroyed)
        for node in survivors if marker else []:
            overwrite_marker(pool, node, marker.encode(), has_parity)
        for node in destroyed:
            pool.erase_disk(node)
        pool.start_nodes(destroyed)

        def is_readable_after_acceptance():
            pool.run_command("accept-loss", config=pool.create_client("lab-00"), timeout="3s")
            return pool.get_value(ADDRESS, pool.create_client("lab-00")) == (0, VALUE)

        assert wait_until(is_readable_after_acceptance, 60, 1), pool.describe_problems()


def test_corrupt_header_blocks_last_copy(is_control):
    check_repair(1, None if is_control else CORRUPT_KEY, has_parity=True)


@pytest.mark.xfail(reason="open bug that depends on timing", strict=False)
def test_header_beyond_parity_blocks_last_copy(is_control):
    check_repair(1, None if is_control else CORRUPT_KEY)


def test_corrupt_value_blocks_last_two_copies(is_control):
    check_repair(2, None if is_control else CORRUPT_VALUE)
