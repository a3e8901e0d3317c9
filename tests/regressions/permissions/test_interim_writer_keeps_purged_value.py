"""Two nodes of the owner write a version each, around a restart of the first. Both must erase it after a later purge.

The control purges before the first writer returns.
"""

import signal
import time

from regressions.harness.disk_faults import count_occurrences
from regressions.harness.pool import Pool
from regressions.harness.support import MissedTriggerError, require_within, wait_until

ADDRESS, MARKER = "lab-00:raw/subject", "SENSITIVE-VALUE"


def list_holders(pool):
    return [node for node in pool.nodes if count_occurrences(pool, node, MARKER.encode())]


def check_erasure_at_split(pool, location):
    """Splits the shard of `location` under its first writer. The interim writer must erase its values without a purge.

    A later purge can hide the bug: a node of the owner follows each new successor for 2.5 s, and the group change
    after a split can make the interim writer the writer of `ADDRESS`.
    """
    first_writer = location["writer"]
    (interim_writer,) = set(pool.list_lab_nodes("lab-00")) - {first_writer}
    require_within(lambda: pool.get_metrics(first_writer).get("writer_shards"), 120, f"a term of {first_writer}")
    for index in range(20):
        pool.save_value(f"lab-00:raw/{index}", "1")
    require_within(lambda: pool.locate_key(ADDRESS)["shard"] != location["shard"], 120, "a split")
    is_erased = wait_until(lambda: interim_writer not in list_holders(pool), 90, 2)
    if not is_erased and pool.get_metrics(interim_writer).get("certified_seals_total"):
        raise MissedTriggerError(f"{interim_writer} has signed a seal after an unplanned failover")
    assert is_erased, f"expected {interim_writer} to erase its values at the seal of {first_writer}"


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
        if has_split:
            check_erasure_at_split(pool, location)
        if not is_control:
            pool.run_checked("rm", "--purge", ADDRESS)
        assert wait_until(lambda: not list_holders(pool), 90, 2), f"{list_holders(pool)} keep the purged value"


def test_interim_writer_keeps_purged_value(is_control):
    check_erasure(is_control, has_split=False)


def test_ancestor_writer_keeps_purged_value(is_control):
    check_erasure(is_control, has_split=True)
