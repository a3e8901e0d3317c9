"""1,000 keys get 1,500 small versions each, and the owner then sets a retention period. Every node has 512 MiB of
anonymous memory: the test sends SIGKILL above that, as the kernel does at a cgroup limit, and restarts the node, as
systemd does. No node may exceed the limit, and the old versions must expire.

With `--control` the period is 30 days, so no version is due.
"""

import time

import jesper
import pytest

from regressions.harness.long_histories import is_expired
from regressions.harness.memory import get_anonymous_mib
from regressions.harness.pool import Pool
from regressions.harness.support import require

KEY_COUNT, VERSION_COUNT, MEMORY_LIMIT_MIB = 1000, 1500, 512
MAX_KILL_COUNT, TIMEOUT_SECONDS = 3, 150


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="a pass holds every due header of 1,024 keys", strict=False)
def test_retention_exhausts_node_memory(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", timeout="3s") as pool:
        pool.start_all()
        client = jesper.Client(str(pool.directory / "lab-00" / "client.toml"), timeout=30)
        client.create_namespace("raw", shared=True)
        addresses = [
            f"lab-00:raw/instruments/2027/campaign-12/status/sensor-{index:04}.json" for index in range(KEY_COUNT)
        ]
        for _ in range(VERSION_COUNT // 20):
            client.put_many((address, b"12.5") for _ in range(20) for address in addresses)
        time.sleep(10)
        initial_mib = {node: get_anonymous_mib(process) for node, process in pool.processes.items()}
        print("anonymous MiB after the writes:", initial_mib, flush=True)
        require(
            (max(initial_mib.values()) <= MEMORY_LIMIT_MIB // 2),
            "a node uses over half of MEMORY_LIMIT_MIB before the retention period is set",
        )

        pool.run_checked("namespace", "retention", "raw", "30d" if is_control else "5s", timeout="20s")
        kills, peak_mib, start, checked_at = [], 0, time.monotonic(), 0
        while len(kills) < MAX_KILL_COUNT and time.monotonic() - start < (40 if is_control else TIMEOUT_SECONDS):
            for node, process in list(pool.processes.items()):
                peak_mib = max(peak_mib, memory_mib := get_anonymous_mib(process))
                if memory_mib > MEMORY_LIMIT_MIB:
                    kills.append(f"{node} after {time.monotonic() - start:.0f} s")
                    pool.stop_node(node)
                    pool.start_node(node)
            if time.monotonic() - checked_at > 3:
                checked_at = time.monotonic()
                if all(is_expired(client, address, VERSION_COUNT - 1) for address in (addresses[0], addresses[-1])):
                    break
            time.sleep(0.05)
        expired_count = sum(is_expired(client, address, 1) for address in addresses)
        print(f"peak {peak_mib} MiB; {expired_count} of {KEY_COUNT} keys have an expired version")
        assert not (kills), (
            f"expected every node below {MEMORY_LIMIT_MIB} MiB (at most {max(initial_mib.values())} MiB before); "
            f"killed {kills}, and {expired_count} of {KEY_COUNT} keys have an expired version"
        )
        require((is_control or (expired_count != 0)), f"no version expired within {TIMEOUT_SECONDS} s")
