"""Two nodes of the owner write a version each, around a restart of the first. Both must erase it after a later purge.

The control purges before the first writer returns.
"""

import signal
import time

from regressions.harness.disk_faults import count_occurrences
from regressions.harness.pool import Pool
from regressions.harness.support import require_within, wait_until

ADDRESS, MARKER = "lab-00:raw/subject", "SENSITIVE-VALUE"


def check_erasure(is_control, has_split):
    layout = ["--labs=6", "--nodes-per-lab=1", "--first-lab-nodes=2", "--limit=split_record_count=16"]
    with Pool(*layout, timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared")
        pool.save_value(ADDRESS, MARKER)
        location = pool.locate_key(ADDRESS)
        pool.stop_node(location["writer"], signal.SIGTERM)
        pool.save_value(ADDRESS, MARKER)
        if is_control:
            pool.run_checked("rm", "--purge", ADDRESS)
        pool.start_node(location["writer"])
        # A deposed writer follows the shard for a few seconds.
        time.sleep(12)
        for index in range(20 if has_split else 0):
            pool.save_value(f"lab-00:raw/{index}", "1")
        require_within(lambda: (pool.locate_key(ADDRESS)["shard"] != location["shard"]) == has_split, 120, "a split")
        if not is_control:
            pool.run_checked("rm", "--purge", ADDRESS)

        def list_holders():
            return [node for node in pool.nodes if count_occurrences(pool, node, MARKER.encode())]

        assert wait_until(lambda: not list_holders(), 90, 2), f"{list_holders()} keep the purged value"


def test_interim_writer_keeps_purged_value(is_control):
    check_erasure(is_control, has_split=False)


def test_ancestor_writer_keeps_purged_value(is_control):
    check_erasure(is_control, has_split=True)
