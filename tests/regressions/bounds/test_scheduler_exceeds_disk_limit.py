"""Outputs that wait on a scheduler must not take its data directory far beyond disk_limit_bytes."""

import subprocess

from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

DISK_LIMIT_MB, ALLOWED_MB = 100, 200


def check_system(is_control):
    with Pool(
        "--labs",
        6,
        "--nodes-per-lab",
        1,
        "--allow-native",
        "--tier",
        "0,5MB,1000",
        "--disk-limit",
        f"{DISK_LIMIT_MB}MB",
        is_json=False,
        is_text=False,
    ) as pool:
        pool.start_all()
        data_directory = pool.get_node_directory("lab-00.n00") / "data"
        get_size_mb = lambda: int(
            subprocess.run(["du", "-s", "-BMB", data_directory], capture_output=True, text=True).stdout.split("MB")[0]
        )
        pool.run_checked("namespace", "create", "raw")
        pool.run_checked(
            "job",
            "submit",
            "--name",
            "images",
            "--wrap",
            "sleep 4; head -c 15000000 /dev/zero",
            "--verify",
            "none",
            "--array",
            f"0-29%{2 if is_control else 256}",
        )
        pool.run_command("put", "-", "lab-00:raw/scan", input_bytes=bytes(6_000_000))
        if measure_wait(lambda: get_size_mb() > 2 * ALLOWED_MB, 30, 1) is not None or get_size_mb() > ALLOWED_MB:
            return f"expected a data directory near its limit of {DISK_LIMIT_MB} MB, got {get_size_mb()} MB"


def test_scheduler_exceeds_disk_limit(is_control):
    violation = check_system(is_control)
    assert not violation, violation
