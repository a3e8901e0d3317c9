"""A node writes a value while the preferred writer is down, and later takes a new incarnation. A purge follows.

`--control` restarts that node without corrupting its last sync marker, so it keeps its incarnation.
"""

import signal
import time

from regressions.harness.disk_faults import count_occurrences
from regressions.harness.pool import Pool
from regressions.harness.support import require, require_within, wait_until
from regressions.multiple_faults.test_corrupt_sync_marker_costs_incarnation import overwrite_last_frame

ADDRESS, VALUE = "lab-00:data/key", "confidential-value-0123456789"
OTHER_ADDRESS, REPLAYED_VALUE = "lab-00:data/other", "replayed-value-9876543210"


def test_new_incarnation_keeps_purged_value(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--first-lab-nodes=2", timeout="60s") as pool:

        def list_holders():
            return [node for node in pool.nodes if count_occurrences(pool, node, VALUE.encode())]

        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        time.sleep(3)
        writer = pool.locate_key(ADDRESS)["writer"]
        (interim_writer,) = set(pool.list_lab_nodes("lab-00")) - {writer}
        pool.save_value(OTHER_ADDRESS, REPLAYED_VALUE)
        pool.stop_node(writer, signal.SIGTERM)
        pool.save_value(OTHER_ADDRESS, "after the failover")
        # The compaction that erases the replayed values would also remove `VALUE`.
        require_within(
            lambda: not count_occurrences(pool, interim_writer, REPLAYED_VALUE.encode()), 60, "the first compaction"
        )
        pool.save_value(ADDRESS, VALUE)
        pool.start_node(writer)
        # A group that was written after a failover returns only after 60 s.
        require_within(lambda: pool.get_metrics(writer).get("started_terms_total"), 150, "the writer's return")
        # A deposed writer follows the shard for a few seconds.
        time.sleep(12)
        pool.stop_node(interim_writer, signal.SIGTERM)
        directory = pool.get_data_directory(interim_writer)
        if not is_control:
            overwrite_last_frame(directory, b"\x55", 1)
            # Corrupt bytes after the marker could hide a batch.
            with open(max(directory.glob("*.segment")), "ab") as file:
                file.write(b"\x55" * 100)
        pool.start_node(interim_writer)
        pool.wait_until_listening([interim_writer])
        require(is_control or any(directory.glob("quarantine/*/*.tail")), f"{interim_writer} has kept its incarnation")
        time.sleep(12)
        require(interim_writer in list_holders(), f"{interim_writer} does not hold the value before the purge")
        pool.run_checked("rm", "--purge", ADDRESS)
        assert wait_until(lambda: not list_holders(), 45, 1), (
            f"{list_holders()} keep the purged value, which {interim_writer} wrote"
        )
