"""One Python client writes to its own shard and reads another lab's shard, whose members become slow. No member of its
own shard is slow, so its writes must succeed.

With `--control` the same nodes are slow, but the client reads its own shard.
"""

import asyncio
import random
import time

import jesper
import pytest

from regressions.harness.host_pool import HostPool, start_with_namespace
from regressions.harness.support import require

LAB_COUNT = 20
MIN_SLOW_NODE_COUNT = 4
DELAY_SECONDS = 1.5
TICKS_PER_SECOND = 100
PUTS_PER_TICK, GETS_PER_TICK = 10, 2
DELAY_START_SECONDS, DURATION_SECONDS = 3, 18
MAX_REFUSED_PUT_FRACTION = 0.01


def list_members(pool, lab):
    location = pool.locate_key(f"{lab}:raw/key")
    return {location["writer"], *location["replicas"]}


async def get_error(operation):
    """Returns the error message of `operation`, or None if it succeeds."""
    try:
        await operation
    except jesper.JesperError as error:
        return str(error)
    return None


async def run_load(pool, read_lab, slow_nodes):
    """Returns the result of `get_error` for each put."""
    client, puts, gets, start = jesper.AsyncClient(pool.directory / "lab-00/client.toml"), [], [], time.monotonic()
    for tick in range(DURATION_SECONDS * TICKS_PER_SECOND):
        await asyncio.sleep(max(0, start + tick / TICKS_PER_SECOND - time.monotonic()))
        if tick == DELAY_START_SECONDS * TICKS_PER_SECOND:
            for node in slow_nodes:
                pool.set_delay(node, DELAY_SECONDS)
        puts += [
            asyncio.create_task(get_error(client.put(f"lab-00:raw/{random.getrandbits(32):08x}", bytes(100))))
            for _ in range(PUTS_PER_TICK)
        ]
        gets += [asyncio.create_task(get_error(client.get(f"{read_lab}:raw/key"))) for _ in range(GETS_PER_TICK)]
    await asyncio.gather(*gets)
    return await asyncio.gather(*puts)


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="all shards share the client's pool window", strict=False)
def test_slow_shard_refuses_unrelated_writes(is_control):
    with HostPool(1, lab_count=LAB_COUNT) as pool:
        start_with_namespace(pool)
        own_members, disjoint_members = list_members(pool, "lab-00"), {}
        for lab in [f"lab-{index:02}" for index in range(1, LAB_COUNT)]:
            pool.run_checked("namespace", "create", "raw", "--shared", lab=lab, timeout="20s")
            disjoint_members[lab] = list_members(pool, lab) - own_members
        slow_lab, slow_nodes = max(disjoint_members.items(), key=lambda item: len(item[1]))
        require(
            (len(slow_nodes) >= MIN_SLOW_NODE_COUNT),
            f"no shard has {MIN_SLOW_NODE_COUNT} members outside {sorted(own_members)}",
        )
        pool.run_checked("put", "-", f"{slow_lab}:raw/key", lab=slow_lab, input_text="v1", timeout="20s")
        for node in slow_nodes:
            pool.set_delay(node, 0)
        results = asyncio.run(run_load(pool, "lab-00" if is_control else slow_lab, slow_nodes))
        errors = [error for error in results if error]
        print(
            f"{len(errors)} of {len(results)} puts refused; own members {sorted(own_members)}; slow nodes {sorted(slow_nodes)}"
        )
        assert len(errors) <= MAX_REFUSED_PUT_FRACTION * len(results), (
            f"expected the puts to a shard without slow members to succeed; got {len(errors)} refusals: {errors[-1]!r}"
        )
