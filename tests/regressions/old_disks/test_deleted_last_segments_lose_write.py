"""Two of a saved write's three replicas start without their last segment, while its other holders are down.

`--control` deletes no segment.
"""

import os

from regressions.harness.pool import Pool
from regressions.harness.store_position import forget_store_positions
from regressions.harness.support import MissedTriggerError, require

from .support import ADDRESS

NEW_VALUE = "the new value"


def test_deleted_last_segments_lose_write(is_control):
    with Pool(timeout="60s") as pool:
        writer, *replicas = pool.nodes
        truncated, third_holder, lagging = replicas[:2], replicas[2], replicas[3:]
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        pool.save_value(ADDRESS, "old")
        pool.wait_until_healthy()
        pool.stop_nodes(lagging)
        # This exceeds one segment of 32 MiB.
        pool.run_checked("put", pool.write_file("padding", os.urandom(36_000_000)), "lab-00:data/padding")
        pool.save_value(ADDRESS, NEW_VALUE)
        pool.stop_nodes([writer, third_holder, *truncated])
        for node in [] if is_control else truncated:
            *earlier_segments, last_segment = sorted(pool.get_data_directory(node).glob("*.segment"))
            require(earlier_segments, f"{node} has only one segment")
            if NEW_VALUE.encode() not in last_segment.read_bytes():
                raise MissedTriggerError(f"the last segment of {node} lacks the write")
            last_segment.unlink()
            forget_store_positions(pool, [node])
        pool.start_nodes([*truncated, *lagging])
        answer = pool.get_value(ADDRESS, pool.create_client("lab-01"), "20s")
        assert answer != (0, "old"), f"expected {NEW_VALUE!r} or a refusal, got {answer}"
        pool.start_nodes([writer, third_holder])
        answer = pool.get_value(ADDRESS, pool.create_client("lab-01"), "20s")
        assert answer != (0, "old"), f"expected {NEW_VALUE!r} or a refusal with all nodes up, got {answer}"
