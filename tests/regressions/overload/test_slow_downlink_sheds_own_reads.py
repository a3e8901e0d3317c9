"""Clients behind links of 10 Mbit/s read 3,000 values of 20 kB from an idle, healthy pool, with `get_many` and with
`cp -r`. Both must finish with the default timeout.

With `--control` the links have no rate limit.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

from regressions.harness.host_pool import create_link, run_shell
from regressions.harness.pool import Pool
from regressions.harness.support import require

POOL_ADDRESS, VALUE_COUNT, VALUE_BYTES, TIMEOUT_SECONDS = "10.9.0.1", 3000, 20_000, 180
BATCH_PROGRAM = (
    "import sys, jesper; client = jesper.Client(sys.argv[1]); "
    "client.get_many([info.address for info in client.list('lab-00:raw/tiles/')])"
)


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="the client takes its own link's queue for the pool's", strict=False)
def test_slow_downlink_sheds_own_reads(is_control):
    directory = Path(tempfile.gettempdir())
    subprocess.run([sys.executable, "-c", "import jesper"], check=True)
    (tiles := directory / "tiles").mkdir()
    for index in range(VALUE_COUNT):
        (tiles / str(index)).write_bytes(os.urandom(VALUE_BYTES))
    run_shell(f"ip addr add {POOL_ADDRESS}/32 dev lo")
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--hosts", POOL_ADDRESS, timeout="3s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared", timeout="20s")
        pool.run_checked("sync", tiles, "lab-00:raw/tiles", timeout="20s")
        config, cases = pool.directory / "lab-00" / "client.toml", []
        for queue_delay in ("200ms", "500ms"):
            copy_command = [
                pool.binary,
                "--config",
                config,
                "cp",
                "-r",
                "lab-00:raw/tiles",
                f"lab-00:raw/{queue_delay}",
            ]
            cases += [
                (f"get_many, queue of {queue_delay}", queue_delay, [sys.executable, "-c", BATCH_PROGRAM, config]),
                (f"cp -r, queue of {queue_delay}", queue_delay, copy_command),
            ]
        processes, failures = {}, []
        for index, (name, queue_delay, command) in enumerate(cases):
            prefix = create_link(pool, index, queue_delay, is_control)
            processes[name] = subprocess.Popen(
                [*prefix, *command], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
            )
            pool.clients.append(processes[name])
            if is_control:
                processes[name].wait(TIMEOUT_SECONDS)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        for name, process in processes.items():
            _, errors = process.communicate(timeout=deadline - time.monotonic())
            refusal = next((line for line in errors.splitlines() if "unavailable: " in line), None)
            require(
                ((process.returncode == 0) or (refusal is not None)),
                f"{name} exited with {process.returncode}: {errors}",
            )
            failures += [f"{name}: {refusal[:170]}"] if process.returncode != 0 else []
        print(f"{len(failures)} of {len(cases)} clients failed; the pool is {pool.get_status()['health']}")
        assert not failures, failures
