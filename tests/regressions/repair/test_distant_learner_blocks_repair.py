"""Seven labs are 80 ms apart, except for the one that holds no replica, which is 340 ms from the others. The owner saves
20 small values a second, and one replica is killed. The shard must return to five copies.

With `--control` the distant lab is 240 ms from the others.
"""

import time

import pytest

from regressions.harness.host_pool import HostPool, start_with_namespace
from regressions.harness.load import Load
from regressions.harness.support import measure_wait

ROUND_TRIP_SECONDS = 0.08
REPAIR_TIMEOUT_SECONDS = 90


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="a learner's report is always one review behind its target", strict=False)
def test_distant_learner_blocks_repair(is_control):
    with HostPool(1, lab_count=7, arguments=["--limit=repair_grace_ms=5000"]) as pool:
        location = start_with_namespace(pool)
        learner = next(node for node in pool.nodes[1:] if node not in location["replicas"])
        for node in pool.nodes:
            round_trip_seconds = (0.24 if is_control else 0.34) if node == learner else ROUND_TRIP_SECONDS
            pool.set_delay(node, round_trip_seconds - ROUND_TRIP_SECONDS / 2)
        load = Load(pool, 20)
        time.sleep(5)
        dead_replica = location["replicas"][0]
        pool.stop_node(dead_replica)

        def is_repaired():
            return dead_replica not in pool.locate_key("lab-00:raw/key")["replicas"]

        start = time.monotonic()
        seconds = measure_wait(is_repaired, REPAIR_TIMEOUT_SECONDS, 2)
        error_count = len(load.list_errors(start, time.monotonic()))
        load.end_load()
        print(f"repair under load after {seconds} s, with {error_count} failed puts")
        assert seconds is not None, (
            f"expected five copies within {REPAIR_TIMEOUT_SECONDS} s at repair_grace_ms=5000; the shard stayed at four. "
            f"After the last put, the repair took {measure_wait(is_repaired, 30, 1)} s"
        )
