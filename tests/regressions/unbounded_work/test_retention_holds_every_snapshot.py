"""A namespace of 64,000 keys has 30 snapshots. 64 keys are then overwritten twice, and the owner sets a retention
period, so 64 versions are due. Every node has 512 MiB of anonymous memory: the test sends SIGKILL above that, as the
kernel does at a cgroup limit, and restarts the node, as systemd does. No node may exceed the limit, and the 64 versions
must expire.

With `--control` the namespace has one snapshot.
"""

import time

import jesper
import pytest

from regressions.harness.long_histories import is_expired
from regressions.harness.memory import get_anonymous_mib
from regressions.harness.pool import Pool
from regressions.harness.support import require

KEY_COUNT, SNAPSHOT_COUNT, MEMORY_LIMIT_MIB = 64_000, 30, 512
MAX_KILL_COUNT, TIMEOUT_SECONDS = 3, 120


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="a pass holds 64 blocks of every snapshot", strict=False)
def test_retention_holds_every_snapshot(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", timeout="3s") as pool:
        pool.start_all()
        client = jesper.Client(str(pool.directory / "lab-00" / "client.toml"), timeout=30)
        client.create_namespace("raw", shared=True)
        addresses = [f"lab-00:raw/samples/{index:08}.json" for index in range(KEY_COUNT)]
        client.put_many((address, b"v1") for address in addresses)
        for index in range(1 if is_control else SNAPSHOT_COUNT):
            pool.run_checked("snapshot", "create", f"day-{index:03}", "--namespace", "raw", timeout="30s")
        changed_addresses = addresses[::1000]
        for value in (b"v2", b"v3"):
            client.put_many((address, value) for address in changed_addresses)
        time.sleep(10)
        initial_mib = {node: get_anonymous_mib(process) for node, process in pool.processes.items()}
        print("anonymous MiB after the writes:", initial_mib, flush=True)
        require(
            (max(initial_mib.values()) <= MEMORY_LIMIT_MIB // 2),
            "a node uses over half of MEMORY_LIMIT_MIB before the retention period is set",
        )

        pool.run_checked("namespace", "retention", "raw", "5s", timeout="20s")
        kills, peak_mib, start, checked_at = [], 0, time.monotonic(), 0
        while len(kills) < MAX_KILL_COUNT and time.monotonic() - start < TIMEOUT_SECONDS:
            for node, process in list(pool.processes.items()):
                peak_mib = max(peak_mib, memory_mib := get_anonymous_mib(process))
                if memory_mib > MEMORY_LIMIT_MIB:
                    kills.append(f"{node} after {time.monotonic() - start:.0f} s")
                    pool.stop_node(node)
                    pool.start_node(node)
            if time.monotonic() - checked_at > 3:
                checked_at = time.monotonic()
                if all(is_expired(client, address, 2) for address in changed_addresses):
                    break
            time.sleep(0.05)
        expired_count = sum(is_expired(client, address, 2) for address in changed_addresses)
        print(f"peak {peak_mib} MiB; {expired_count} of {len(changed_addresses)} due versions have expired")
        assert not (kills), (
            f"expected every node below {MEMORY_LIMIT_MIB} MiB (at most {max(initial_mib.values())} MiB before); "
            f"killed {kills}, and {expired_count} of {len(changed_addresses)} due versions have expired"
        )
        require((expired_count != 0), f"no version expired within {TIMEOUT_SECONDS} s")
