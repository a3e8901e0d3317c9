"""Six labs with one node each admit two labs with three nodes each. The applicants have not yet joined, which they can do
only after the publication. The running labs must keep serving their shards.

An admission may be refused. With `--control` only one lab is admitted.
"""

import json
import time

import pytest

from regressions.harness.pool import Pool

LEASE_SECONDS = 15


def admit_lab(pool, index):
    lab_directory, path = pool.directory / f"applicant-{index}", pool.directory / f"admission-{index}.toml"
    pool.run_checked("lab", "create", lab_directory.name, "--lab-dir", lab_directory)
    for node_index in range(3):
        pool.run_checked(
            "node",
            "add",
            f"n{node_index}",
            "--address",
            f"127.0.0.1:{7900 + 10 * index + node_index}",
            "--lab-dir",
            lab_directory,
        )
    result = pool.run_command(
        "pool", "admit", lab_directory / "lab.toml", "-o", path, "--lab-dir", pool.directory / "lab-00"
    )
    for sponsor in range(1, 6):
        if result.returncode == 0 and not json.loads(result.stdout)["published"]:
            result = pool.run_command("pool", "sign", path, "--lab-dir", pool.directory / f"lab-0{sponsor}")
    print(
        f"the admission of {lab_directory.name} exited with {result.returncode}: {result.stdout.strip()} {result.stderr.strip()}"
    )


@pytest.mark.xfail(reason="the directory nodes of applicants count for leases")
def test_admissions_stop_running_pool(is_control):
    layout = ["--labs", "6", "--nodes-per-lab", "1", "--limit", f"repair_grace_ms={LEASE_SECONDS}s"]
    with Pool(*layout, timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared")
        pool.run_checked("put", "-", "lab-00:raw/key", input_text="v1")
        for index in range(1 if is_control else 2):
            admit_lab(pool, index)
        time.sleep(LEASE_SECONDS + 5)
        read = pool.run_command("get", "lab-00:raw/key", timeout="10s")
        if read.stdout != "v1":
            status = pool.get_status()
            raise AssertionError(
                f"expected 'v1' with all six members up; get exited with {read.returncode}: {read.stderr[:200]!r}. "
                f"Health is {status['health']}, with copies {status['copy_counts']}"
            )
