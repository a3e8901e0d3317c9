"""Two replicas are down. The writer is killed directly after it has confirmed a put, and is restarted. Three replicas
and a restarted writer must serve the owner's reads.

The kill must precede the delivery of the certificate, so the test tries up to 10 times.
With `--control` the writer is killed 2.5 s after the put.
"""

import re
import subprocess
import time

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until

ADDRESS = "lab-00:raw/key"
MAX_ATTEMPT_COUNT = 10


def put_and_kill_writer(pool, writer, value, delay_seconds):
    """Kills `writer` `delay_seconds` after the command has printed that `value` is saved."""
    command = [pool.binary, "--config", pool.directory / "lab-00/client.toml", "--json", "put", "-", ADDRESS]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    process.stdin.write(value)
    process.stdin.close()
    process.stdout.readline()
    time.sleep(delay_seconds)
    pool.stop_node(writer)
    require((process.wait() == 0), f"put exited with {process.returncode}")


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="the restarted writer lacks its last certificate", strict=False)
def test_restarted_writer_refuses_saved_write(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", timeout="3s") as pool:
        # Without a state directory, the put prints its result sooner, and no watermark affects the reads.
        config = pool.directory / "lab-00/client.toml"
        config.write_text(re.sub(r"state_directory = .*\n", "", config.read_text()))
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared", timeout="20s")
        for attempt_index in range(3 if is_control else MAX_ATTEMPT_COUNT):
            pool.run_checked("put", "-", ADDRESS, input_text="earlier", timeout="20s")
            location, value = pool.query_json("locate", ADDRESS, timeout="20s")[0], f"value {attempt_index}"
            stopped_replicas = location["replicas"][3:]
            for node in stopped_replicas:
                pool.stop_node(node)
            time.sleep(2)
            put_and_kill_writer(pool, location["writer"], value, 2.5 if is_control else 0)
            pool.start_node(location["writer"])
            if not wait_until(lambda: pool.run_command("get", ADDRESS).stdout == value, 30, 0.5):
                get, listing = pool.run_command("get", ADDRESS), pool.run_command("ls", "lab-00:raw/")
                raise AssertionError(
                    f"attempt {attempt_index + 1}: expected {value!r}; 30 s after the restart, get exits with "
                    f"{get.returncode} and ls with {listing.returncode}: {get.stdout!r} {get.stderr.strip()[:700]}"
                )
            for node in stopped_replicas:
                pool.start_node(node)
            require(wait_until(pool.is_healthy, 30), "the pool is not healthy 30 s after the replicas have returned")
