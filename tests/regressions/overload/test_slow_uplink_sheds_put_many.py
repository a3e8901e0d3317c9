"""Clients behind links of 10 Mbit/s save 1,500 values of 20 kB with `put_many`, in an idle, healthy pool. That must
finish with the default timeout.

With `--control` the links have no rate limit.
"""

import subprocess
import sys

import pytest

from regressions.harness.host_pool import create_link, run_shell
from regressions.harness.pool import Pool
from regressions.harness.support import require

POOL_ADDRESS, VALUE_COUNT, TIMEOUT_SECONDS = "10.9.0.1", 1500, 150
BATCH_PROGRAM = (
    "import os, sys, jesper; jesper.Client(sys.argv[1]).put_many("
    f"(f'lab-00:raw/{{sys.argv[2]}}/{{index}}', os.urandom(20_000)) for index in range({VALUE_COUNT}))"
)


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="the client takes its own link's queue for the pool's", strict=False)
def test_slow_uplink_sheds_put_many(is_control):
    subprocess.run([sys.executable, "-c", "import jesper"], check=True)
    run_shell(f"ip addr add {POOL_ADDRESS}/32 dev lo")
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--hosts", POOL_ADDRESS, timeout="3s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", timeout="20s")
        failures = []
        for index, queue_delay in enumerate(["50ms", "300ms"]):
            command = [sys.executable, "-c", BATCH_PROGRAM, pool.directory / "lab-00" / "client.toml", queue_delay]
            result = subprocess.run(
                [*create_link(pool, index, queue_delay, is_control), *command],
                capture_output=True,
                text=True,
                timeout=TIMEOUT_SECONDS,
            )
            if result.returncode == 0:
                continue
            refusal = next((line for line in result.stderr.splitlines() if line.startswith("jesper.errors.")), None)
            require((refusal is not None), f"put_many exited with {result.returncode}: {result.stderr}")
            saved_count = len(pool.query_json("ls", f"lab-00:raw/{queue_delay}/", timeout="20s"))
            failures.append(f"queue of {queue_delay}: {saved_count} of {VALUE_COUNT} values are saved; {refusal[:130]}")
        print(f"the pool is {pool.get_status()['health']}")
        assert not failures, failures
