"""A key has 900,000 expired versions whose headers a snapshot keeps from being trimmed, and nothing more is due.
Another key of the namespace then gets a value of 2 MiB. The idle retention passes that follow must leave every node
below 300 MiB of anonymous memory.

With `--control` that value has 2 KiB, so the namespace has no chunks.
"""

import time

import jesper
import pytest

from regressions.harness.long_histories import is_expired, write_versions
from regressions.harness.memory import get_anonymous_mib
from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until

VERSION_COUNT, MEMORY_LIMIT_MIB, TIMEOUT_SECONDS = 900_000, 300, 40
ADDRESS = "lab-00:raw/instruments/2027/status.json"


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="an idle pass loads all removed versions of a key", strict=False)
def test_idle_retention_pass_loads_removed_history(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", timeout="3s") as pool:
        pool.start_all()
        config = str(pool.directory / "lab-00" / "client.toml")
        client = jesper.Client(config, timeout=30)
        client.create_namespace("raw", shared=True)
        client.put(ADDRESS, b"12.5")
        client.create_snapshot("paper")
        write_versions(config, ADDRESS, VERSION_COUNT)
        pool.run_checked("namespace", "retention", "raw", "5s", timeout="20s")
        require(
            wait_until(lambda: is_expired(client, ADDRESS, VERSION_COUNT), 150, 1),
            "the old versions did not expire within 150 s",
        )
        # The restart discards the memory and the schedule of that first pass.
        pool.stop_node("lab-00.n00")
        pool.start_node("lab-00.n00")
        client.put("lab-00:raw/scan", bytes(2 << (10 if is_control else 20)))
        initial_mib, peak_mib, start = max(map(get_anonymous_mib, pool.processes.values())), 0, time.monotonic()
        require((initial_mib <= MEMORY_LIMIT_MIB // 2), f"a node uses {initial_mib} MiB before the idle passes")
        while time.monotonic() - start < TIMEOUT_SECONDS:
            peak_mib = max(peak_mib, *map(get_anonymous_mib, pool.processes.values()))
            time.sleep(0.05)
        print(f"anonymous memory: {initial_mib} MiB before the idle passes, peak {peak_mib} MiB")
        assert peak_mib <= MEMORY_LIMIT_MIB, (
            f"expected every node below {MEMORY_LIMIT_MIB} MiB while no version is due; one went from {initial_mib} to {peak_mib} MiB"
        )
