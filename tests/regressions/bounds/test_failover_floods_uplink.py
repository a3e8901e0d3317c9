"""The writer crashes during an upload over a lab link of 30 Mbit/s, and the upload ends with it.

The new writer has to pass a few megabytes of uncertified commits to the replicas. Small puts must then succeed.
With --control no upload is in flight at the crash.
"""

import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from regressions.harness.network_faults import limit_lab_bandwidth
from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

MEGABITS_PER_SECOND, KEY_COUNT, RECOVERY_SECONDS = 30, 1000, 60


def count_link_megabytes():
    """Returns the megabytes that lab-00 has sent to and received from other labs."""
    output = subprocess.run(
        ["tc", "-s", "class", "show", "dev", "lo"], capture_output=True, text=True, check=True
    ).stdout
    return [int(count) // 1_000_000 for _, count in sorted(re.findall(r"class htb (\S+).*\n Sent (\d+)", output))]


def check_failover(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--first-lab-nodes", 2, "--limit=split_record_count=150") as pool:
        limit_lab_bandwidth(pool, "lab-00", MEGABITS_PER_SECOND)
        pool.start_all()
        # With three owners, lab-00 keeps one replica group and so one writer.
        for lab in ("lab-00", "lab-01", "lab-02"):
            pool.run_checked("namespace", "create", "data", "--shared", lab=lab)
        time.sleep(6)
        small_files, large_files = pool.root / "small", pool.root / "large"
        small_files.mkdir()
        large_files.mkdir()
        (pool.root / "value").write_bytes(os.urandom(900_000))
        for index in range(KEY_COUNT):
            (small_files / f"{index:04}").write_text("value")
        for index in range(0, KEY_COUNT, 5):
            os.link(pool.root / "value", large_files / f"{index:04}-large")
        pool.run_checked("sync", small_files, "lab-00:data/", timeout="30s")
        time.sleep(10)
        addresses = [f"lab-00:data/{index:04}" for index in range(0, KEY_COUNT, 70)]
        writers = {pool.query_json("locate", address)[0]["writer"] for address in addresses}
        if len(writers) != 1:
            raise RuntimeError(f"writers is {writers}, expected one node")
        if not is_control:
            command = [
                pool.binary,
                "--config",
                pool.directory / "lab-00/client.toml",
                "--timeout",
                "60s",
                "sync",
                large_files,
                "lab-00:data/",
            ]
            pool.clients.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
            time.sleep(15)
        counts_at_crash = count_link_megabytes()
        pool.stop_node(writers.pop())
        for upload in pool.clients:
            upload.kill()
        failing_addresses = list(addresses)

        def try_puts():
            with ThreadPoolExecutor(len(addresses)) as executor:
                results = list(
                    executor.map(
                        lambda address: pool.run_command("put", "-", address, input_text="value"), failing_addresses
                    )
                )
            failing_addresses[:] = [address for address, result in zip(failing_addresses, results) if result.returncode]
            return not failing_addresses

        seconds = measure_wait(try_puts, RECOVERY_SECONDS)
        sent, received = (count - earlier for count, earlier in zip(count_link_megabytes(), counts_at_crash))
        if seconds is not None:
            print(f"all puts were saved after {seconds} s; the new writer received {received} MB and sent {sent} MB")
            return None
        return (
            f"expected all shards to save a put within {RECOVERY_SECONDS} s of the crash; got {len(failing_addresses)} of "
            f"{len(addresses)} keys unwritable, after the new writer had received {received} MB and sent {sent} MB"
        )


def test_failover_floods_uplink(is_control):
    violation = check_failover(is_control)
    assert not violation, violation
