"""Two replicas answer 6 and 8 s late, and the writer serves the shard with the other three. The writer's machine is then
slow for about 3 s. No node fails, so the shard must keep accepting writes.

The writer may stay or move. With `--control` its machine is never slow.
"""

import collections
import time

import pytest

from regressions.harness.host_pool import DutyCycle, HostPool, start_with_namespace
from regressions.harness.load import Load
from regressions.harness.support import measure_wait

DELAYS_SECONDS = [6, 7.8]
OBSERVED_SECONDS = 60
MAX_STALL_SECONDS = 10  # The client's default timeout.


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="a move deposes the writer before its successor has a quorum", strict=False)
def test_voluntary_move_stops_shard(is_control):
    with HostPool(3) as pool:
        location = start_with_namespace(pool)
        writer, late_replicas = location["writer"], location["replicas"][:2]
        load = Load(pool, 30)
        time.sleep(3)
        # The delays grow gradually, as in a queue that fills, so that TCP keeps its connections.
        for step in range(1, 41):
            for node, delay_seconds in zip(late_replicas, DELAYS_SECONDS):
                pool.set_delay(node, delay_seconds * step / 40)
            time.sleep(0.4)
        start = time.monotonic()
        if not is_control:
            cycle = DutyCycle(pool, [writer], stop_seconds=0.15, run_seconds=0.02)
            print("move after", measure_wait(lambda: pool.count_log_lines("this machine is slow"), 5), "s")
            cycle.end_cycle()
        time.sleep(OBSERVED_SECONDS)
        end = time.monotonic()
        for node in late_replicas:
            pool.set_delay(node, 0)
        load.end_load()
        stall_seconds, errors = load.get_longest_stall(start, end), load.list_errors(start, end)
        print(f"longest stall {stall_seconds} s, {len(errors)} of {len(load.list_results(start, end))} puts refused")
        assert stall_seconds <= MAX_STALL_SECONDS, (
            f"expected three prompt replicas and the running writer to serve; got no saved put for {stall_seconds} s: "
            f"{collections.Counter(errors).most_common(1)}"
        )
