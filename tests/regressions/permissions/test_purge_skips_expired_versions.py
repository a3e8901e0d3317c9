"""`rm --purge` leaves the bytes of versions that retention has already expired in the files of every replica.

The control sets no retention period.
"""

import os
import time

import jesper

from regressions.harness.disk_faults import count_occurrences
from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait, wait_until

ADDRESS = "lab-00:raw/subject"
MARKERS = {1: b"SENSITIVE-VERSION-1", 2: b"SENSITIVE-VERSION-2"}
PURGE_TIMEOUT_SECONDS = 60


def check_scenario(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, is_text=False, timeout="5s") as pool:
        pool.start_all()
        client = jesper.Client(str(pool.get_config()), timeout=20)
        client.create_namespace("raw", shared=True)
        if not is_control:
            pool.run_command("namespace", "retention", "raw", "5s").check_returncode()
        client.put(ADDRESS, MARKERS[1] + os.urandom(1000))
        # 40 MB of other values put the two versions into different segments.
        for index in range(80):
            client.put(f"lab-00:raw/other/{index}", os.urandom(500_000))
        client.put(ADDRESS, MARKERS[2] + os.urandom(1000))

        def is_first_version_expired():
            return pool.run_command("get", "--version", 1, ADDRESS).returncode == 3

        if not is_control and measure_wait(is_first_version_expired, 60, 1) is None:
            raise RuntimeError("version 1 has not expired after 60 s")
        time.sleep(5)
        pool.run_command("rm", "--purge", ADDRESS, timeout="20s").check_returncode()

        def list_holders(version):
            return [node for node in pool.nodes if count_occurrences(pool, node, MARKERS[version])]

        wait_until(lambda: not list_holders(1) and not list_holders(2), PURGE_TIMEOUT_SECONDS, 2)
        holders = {version: list_holders(version) for version in MARKERS}
        print(
            f"expected no version of the key in any node's files {PURGE_TIMEOUT_SECONDS} s after `rm --purge`; "
            f"got the nodes {holders} by version"
        )
        return int(any(holders.values()))


def test_purge_skips_expired_versions(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
