"""One key has 2,500,000 recent versions. A client whose clock is 5 minutes behind, which writers accept, then puts
that key once. Puts of another key must continue meanwhile.

With `--control` that client's clock is correct.
"""

import asyncio
import os
import subprocess
import time

import jesper
import pytest

from regressions.harness.clock_faults import build_clock_environment
from regressions.harness.pool import Pool
from regressions.harness.support import require

VERSION_COUNT, MAX_LOAD_SECONDS, ATTEMPT_COUNT, MAX_LATENCY_SECONDS = 2_500_000, 200, 3, 1.5
ADDRESS = "lab-00:raw/hot"


async def overwrite_key(config):
    async with jesper.AsyncClient(config, timeout=30) as client:
        indexes, deadline = iter(range(VERSION_COUNT)), time.monotonic() + MAX_LOAD_SECONDS

        async def run_task():
            for _ in indexes:
                await client.put(ADDRESS, b"x")
                require((time.monotonic() <= deadline), f"{VERSION_COUNT} puts took over {MAX_LOAD_SECONDS} s")

        await asyncio.gather(*(run_task() for _ in range(2000)))


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="the writer walks the key's history on its core thread", strict=False)
def test_slow_clock_put_freezes_writer(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", timeout="3s") as pool:
        pool.start_all()
        config = str(pool.directory / "lab-00" / "client.toml")
        client = jesper.Client(config, timeout=60)
        client.create_namespace("raw", shared=True)
        asyncio.run(overwrite_key(config))
        max_latencies = []
        for _ in range(ATTEMPT_COUNT):
            time.sleep(11)
            command = [pool.binary, "--config", config, "--timeout", "60s", "put", "-", ADDRESS]
            process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                env=os.environ | build_clock_environment(0 if is_control else -300),
            )
            latencies = []
            while process.poll() is None or not latencies:
                start = time.monotonic()
                client.put("lab-00:raw/other", b"x")
                latencies.append(time.monotonic() - start)
            max_latencies.append(round(max(latencies), 2))
            print(
                f"the put exited with {process.returncode}; the slowest put of another key took {max_latencies[-1]} s",
                flush=True,
            )
        assert min(max_latencies) <= MAX_LATENCY_SECONDS, (
            f"expected puts of another key within {MAX_LATENCY_SECONDS} s; each single put of the slow client stopped them for {max_latencies} s"
        )
