"""Two client processes overwrite one key with 1-byte values from 2,000 asyncio tasks each, and the key's writer is
killed, up to five times. A client needs about 90 MiB, and must stay below 1,500 MiB.

With `--control` each task has its own key, and everything else is equal.
"""

import asyncio
import multiprocessing
import time

import jesper
import pytest

from regressions.harness.memory import get_anonymous_mib
from regressions.harness.pool import Pool
from regressions.harness.support import require

TASK_COUNT, MAX_PUT_COUNT, MAX_FAILOVER_COUNT, MEMORY_LIMIT_MIB = 2000, 1_500_000, 5, 1500


async def overwrite_keys(config, is_control):
    async with jesper.AsyncClient(config) as client:
        indexes = iter(range(MAX_PUT_COUNT))

        async def run_task(address):
            for _ in indexes:
                try:
                    await client.put(address, b"x")
                except jesper.JesperError:
                    await asyncio.sleep(0.1)

        await asyncio.gather(*(run_task(f"lab-00:raw/hot{index if is_control else ''}") for index in range(TASK_COUNT)))


def run_client(config, is_control):
    asyncio.run(overwrite_keys(config, is_control))


def measure_peak_mib(clients, duration_seconds):
    """Returns early once a client exceeds MEMORY_LIMIT_MIB."""
    peak_mib, start = 0, time.monotonic()
    while time.monotonic() - start < duration_seconds and peak_mib <= MEMORY_LIMIT_MIB:
        peak_mib = max([peak_mib, *(get_anonymous_mib(client) for client in clients if client.is_alive())])
        time.sleep(0.05)
    return peak_mib


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="each retried put reads the key's recent history", strict=False)
def test_hot_key_failover_exhausts_client_memory(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--first-lab-nodes", "2", timeout="3s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared", timeout="20s")
        arguments = (str(pool.directory / "lab-00" / "client.toml"), is_control)
        clients = [multiprocessing.Process(target=run_client, args=arguments) for _ in range(2)]
        try:
            for client in clients:
                client.start()
            initial_mib = measure_peak_mib(clients, 5)
            require(
                (initial_mib <= MEMORY_LIMIT_MIB // 3), f"a client uses {initial_mib} MiB before the first failover"
            )
            for failover_count in range(1, MAX_FAILOVER_COUNT + 1):
                writer = pool.query_json("locate", "lab-00:raw/hot", lab="lab-01", timeout="20s")[0]["writer"]
                pool.stop_node(writer)
                peak_mib = measure_peak_mib(clients, 2)
                pool.start_node(writer)
                peak_mib = max(peak_mib, measure_peak_mib(clients, 6))
                print(f"failover {failover_count}: peak {peak_mib} MiB, {initial_mib} MiB before the first", flush=True)
                assert peak_mib <= MEMORY_LIMIT_MIB, (
                    f"expected each client below {MEMORY_LIMIT_MIB} MiB; one went from {initial_mib} to {peak_mib} MiB "
                    f"within 8 s of failover {failover_count}, and was stopped there"
                )
        finally:
            for client in clients:
                client.kill()
                client.join()
