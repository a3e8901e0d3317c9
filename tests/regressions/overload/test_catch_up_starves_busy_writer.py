"""A replica of lab-00 returns from an outage and lacks 200 MB. Of its four sources, three are idle and 80 ms away. The
fourth is near, runs for about 1 ms in 30, and is the writer of its own lab. That lab's puts, which succeed during the
outage, must also succeed within 4 s during the return.

With `--control` lab-00 writes the 200 MB before the outage and nothing during it, so the replica has none of them to fetch.
"""

import os
import random
import time

import jesper
import pytest

from regressions.harness.host_pool import DutyCycle, HostPool, start_with_namespace
from regressions.harness.load import Load
from regressions.harness.support import require

MAX_P99_MS = 4000  # The client refuses puts that have waited for 5 s.
KEYS = [f"lab-00:raw/{random.randrange(1 << 32):08x}" for _ in range(50000)]


def write_values(client, value_bytes):
    for index in range(0, len(KEYS), 1000):
        client.put_many([(key, os.urandom(value_bytes)) for key in KEYS[index : index + 1000]])


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="a returning replica copies all shards at once from a saturated node", strict=False)
def test_catch_up_starves_busy_writer(is_control):
    with HostPool(1, arguments=["--limit", "split_record_count=1500"]) as pool:
        returning_node, busy_node, *idle_nodes = start_with_namespace(pool)["replicas"]
        busy_lab = busy_node.split(".")[0]
        pool.run_checked("namespace", "create", "raw", "--shared", lab=busy_lab, timeout="20s")
        client = jesper.Client(pool.directory / "lab-00" / "client.toml")
        write_values(client, 4000 if is_control else 1)
        time.sleep(5)
        pool.stop_node(returning_node)
        if not is_control:
            write_values(client, 4000)
        for node in idle_nodes:
            pool.set_delay(node, 0.08)
        cycle = DutyCycle(pool, [busy_node], stop_seconds=0.03, run_seconds=0.001)
        load = Load(pool, 600, lambda: f"{busy_lab}:raw/{random.randrange(200)}", value_bytes=2000, lab=busy_lab)
        time.sleep(8)
        outage_start = time.monotonic()
        time.sleep(10)
        return_start, max_queued_bytes = time.monotonic(), 0
        pool.start_node(returning_node)
        while time.monotonic() < return_start + 15:
            max_queued_bytes = max(max_queued_bytes, pool.sum_metric("queued_bytes", [busy_node]))
            time.sleep(0.5)
        end = time.monotonic()
        load.end_load()
        cycle.end_cycle()
        # Puts of the outage's last seconds can still wait when the replica returns.
        phases = {"outage": (outage_start, return_start - 3), "return": (return_start, end)}
        for name, times in phases.items():
            print(
                f"{name}: {len(load.list_errors(*times))} of {len(load.list_results(*times))} puts refused, "
                f"p99 {load.get_latency_ms(*times, 0.99)} ms"
            )
        print(f"the busy node's send queues held up to {max_queued_bytes >> 20} MiB")
        require(
            (
                not (load.list_errors(*phases["outage"]))
                and (load.get_latency_ms(*phases["outage"], 0.99) <= MAX_P99_MS / 2)
            ),
            "the busy node cannot serve the load even during the outage",
        )
        assert not (errors := load.list_errors(*phases["return"])), (
            f"expected no refusal while three idle sources exist; got {len(errors)}: {errors[0]!r}"
        )
        assert (p99_ms := load.get_latency_ms(*phases["return"], 0.99)) <= MAX_P99_MS, (
            f"expected a put p99 below {MAX_P99_MS} ms while three idle sources exist; got {p99_ms} ms"
        )
