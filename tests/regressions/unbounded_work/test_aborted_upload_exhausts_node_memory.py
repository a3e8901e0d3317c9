"""A key has 900,000 small versions, and one upload of 2 MiB to it is aborted. No namespace has a retention period.
Every node has 512 MiB of anonymous memory: the test sends SIGKILL above that, as the kernel does at a cgroup limit,
and restarts the node, as systemd does. No node may exceed the limit.

With `--control` the aborted upload goes to another key.
"""

import time

import jesper
import pytest

from regressions.harness.long_histories import write_versions
from regressions.harness.memory import get_anonymous_mib
from regressions.harness.pool import Pool
from regressions.harness.support import require

VERSION_COUNT, MEMORY_LIMIT_MIB, MAX_KILL_COUNT = 900_000, 512, 3
# The collector runs every 60 s.
TIMEOUT_SECONDS = 100
ADDRESS = "lab-00:raw/instruments/2027/status.json"


def abort_upload(client, address):
    try:
        with client.open_writer(address) as file:
            file.write(bytes(2 << 20))
            file.flush()
            time.sleep(2)
            raise ZeroDivisionError("the program fails inside the with block")
    except ZeroDivisionError:
        pass


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="the collector loads the key's whole history", strict=False)
def test_aborted_upload_exhausts_node_memory(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", timeout="3s") as pool:
        pool.start_all()
        config = str(pool.directory / "lab-00" / "client.toml")
        client = jesper.Client(config, timeout=30)
        client.create_namespace("raw", shared=True)
        write_versions(config, ADDRESS, VERSION_COUNT)
        time.sleep(5)
        initial_mib = max(map(get_anonymous_mib, pool.processes.values()))
        require((initial_mib <= MEMORY_LIMIT_MIB // 2), "a node uses over half of MEMORY_LIMIT_MIB before the upload")
        abort_upload(client, "lab-00:raw/other" if is_control else ADDRESS)

        kills, peak_mib, start = [], 0, time.monotonic()
        while len(kills) < MAX_KILL_COUNT and time.monotonic() - start < TIMEOUT_SECONDS:
            for node, process in list(pool.processes.items()):
                peak_mib = max(peak_mib, memory_mib := get_anonymous_mib(process))
                if memory_mib > MEMORY_LIMIT_MIB:
                    kills.append(f"{node} after {time.monotonic() - start:.0f} s")
                    pool.stop_node(node)
                    pool.start_node(node)
            time.sleep(0.05)
        print(f"anonymous memory: {initial_mib} MiB before the upload, peak {peak_mib} MiB")
        assert not (kills), (
            f"expected every node below {MEMORY_LIMIT_MIB} MiB (at most {initial_mib} MiB before the upload); killed {kills}"
        )
