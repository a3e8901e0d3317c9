"""Three replicas lose their disks. Of the other two, one missed the writes, and one has a corrupt old version.

The range must become usable again. `--control` corrupts nothing.
"""

from regressions.harness.disk_faults import count_occurrences, overwrite_marker
from regressions.harness.pool import Pool
from regressions.harness.support import require_within, wait_until

ADDRESS, CORRUPT_ADDRESS = "lab-00:data/intact", "lab-00:data/corrupt"
VALUE, CORRUPT_VALUE = "the intact value", "the corrupt value"


def test_corrupt_value_with_lagging_survivor(is_control):
    with Pool() as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared", timeout="60s")
        survivor, lagging, *destroyed = pool.nodes[1:]
        pool.stop_node(lagging)
        for address, value in [(CORRUPT_ADDRESS, CORRUPT_VALUE), (CORRUPT_ADDRESS, "current"), *[(ADDRESS, VALUE)] * 2]:
            pool.save_value(address, value, timeout="60s")
        require_within(lambda: count_occurrences(pool, survivor, VALUE.encode()) >= 2, 60, f"the copy on {survivor}")
        pool.stop_nodes(destroyed)
        if not is_control:
            overwrite_marker(pool, survivor, CORRUPT_VALUE.encode(), find_marker=bytes.rindex)
        for node in destroyed:
            pool.erase_disk(node)
        pool.start_nodes([lagging, *destroyed])

        def is_readable_after_acceptance():
            pool.run_command("accept-loss", config=pool.create_client("lab-00"), timeout="3s")
            return pool.get_value(ADDRESS, pool.create_client("lab-00")) == (0, VALUE)

        assert wait_until(is_readable_after_acceptance, 90), f"expected a readable range: {pool.describe_problems()}"
