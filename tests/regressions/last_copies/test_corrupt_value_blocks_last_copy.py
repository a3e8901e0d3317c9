"""Four replicas lose their disks, and one old version on the fifth has two corrupt bytes.

The other keys must become usable again, and no replica may fail an audit for that value. `--control` corrupts nothing.
"""

import time

from regressions.harness.disk_faults import count_occurrences, overwrite_marker
from regressions.harness.pool import Pool
from regressions.harness.support import require_within, wait_until

ADDRESS, CORRUPT_ADDRESS = "lab-00:data/intact", "lab-00:data/corrupt"
VALUE, CORRUPT_VALUE = "the intact value", "the corrupt value"


def test_corrupt_value_blocks_last_copy(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--limit=audit_interval_ms=1s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared", timeout="60s")
        for address, value in [(CORRUPT_ADDRESS, CORRUPT_VALUE), (CORRUPT_ADDRESS, "current"), *[(ADDRESS, VALUE)] * 2]:
            pool.save_value(address, value, timeout="60s")
        survivor, *destroyed = pool.nodes[1:]
        require_within(lambda: count_occurrences(pool, survivor, VALUE.encode()) >= 2, 60, f"the copy on {survivor}")
        pool.stop_nodes(destroyed)
        if not is_control:
            overwrite_marker(pool, survivor, CORRUPT_VALUE.encode(), find_marker=bytes.rindex)
        for node in destroyed:
            pool.erase_disk(node)
        pool.start_nodes(destroyed)

        def is_readable_after_acceptance():
            pool.run_command("accept-loss", config=pool.create_client("lab-00"), timeout="3s")
            return pool.get_value(ADDRESS, pool.create_client("lab-00")) == (0, VALUE)

        assert wait_until(is_readable_after_acceptance, 90), pool.describe_problems()
        options = {"config": pool.create_client("lab-00"), "is_json": False}
        pool.save_value(ADDRESS, "new", timeout="60s", **options)
        result = pool.run_command("get", CORRUPT_ADDRESS, "--version=1", timeout="10s", **options)
        assert result.returncode != 0 or result.stdout == CORRUPT_VALUE, f"got {result.stdout!r} for version 1"
        time.sleep(10)
        assert not pool.list_problems("failed_audit"), pool.describe_problems()
        pool.run_checked("rm", "--purge", CORRUPT_ADDRESS, timeout="60s", **options)
