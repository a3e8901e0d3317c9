"""Another lab reads a shard that has three replicas and no writer. Its reads may be refused, but they must not multiply
the load on the shard's nodes.

Two replicas are killed, and the writer is restarted. With `--control` a third replica is killed instead: the same reads
are refused, and the client's circuit breaker limits their requests.
"""

import random
import time

import pytest

from regressions.harness.host_pool import HostPool, start_with_namespace
from regressions.harness.load import Load

MAX_REFUSALS_PER_READ = 6  # One request to each member.
READS_PER_SECOND = 100


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="refused barrier requests do not open the circuit breaker", strict=False)
def test_stalled_shard_multiplies_reads(is_control):
    with HostPool(3) as pool:
        location = start_with_namespace(pool)
        reads = Load(pool, READS_PER_SECOND, lambda: f"lab-00:raw/{random.randrange(1000)}", lab="lab-01", is_read=True)
        time.sleep(3)
        for node in location["replicas"][: 3 if is_control else 2]:
            pool.stop_node(node)
        if not is_control:
            pool.stop_node(location["writer"])
            pool.start_node(location["writer"])
        time.sleep(12)
        nodes = list(pool.processes)
        read_counters = lambda: {
            **{kind: pool.count_refusals(kind, nodes) for kind in ["not_writer", "unavailable", "catching_up"]},
            "frames": pool.sum_metric("network_received_frames_total", nodes),
        }
        before, start = read_counters(), time.monotonic()
        time.sleep(15)
        counts, end = {name: count - before[name] for name, count in read_counters().items()}, time.monotonic()
        reads.end_load()
        read_count, errors = len(reads.list_results(start, end)), reads.list_errors(start, end)
        print(f"{read_count} reads, {len(errors)} refused; on the nodes: {counts}")
        refusal_count = sum(counts.values()) - counts["frames"]
        assert refusal_count <= MAX_REFUSALS_PER_READ * read_count, (
            f"expected at most {MAX_REFUSALS_PER_READ} refused requests per read; got "
            f"{refusal_count / read_count:.0f}: {errors[-1:]}"
        )
