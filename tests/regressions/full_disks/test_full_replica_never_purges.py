"""A replica that reaches its disk limit before the others never applies the purge that would free its disk.

The control stops writing before any replica is full.
"""

import os

import jesper

from regressions.harness.disk_faults import count_occurrences, set_disk_limit
from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

MARKER = b"PURGED-VALUE-MARKER"
VALUE_BYTES = 100_000
RECOVERY_TIMEOUT_SECONDS = 60


def check_scenario(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--disk-limit", "40MB", is_text=False, timeout="5s") as pool:
        replicas = pool.nodes[1:]
        for node in replicas[:2]:
            set_disk_limit(pool, node, 39_000_000)
        pool.start_all()
        client = jesper.Client(str(pool.get_config()), timeout=10)
        client.create_namespace("raw", shared=True)
        saved_count = 0
        try:
            while saved_count < (300 if is_control else 500):
                client.put(f"lab-00:raw/old/{saved_count}", MARKER + os.urandom(VALUE_BYTES))
                saved_count += 1
        except jesper.UnavailableError as error:
            print(f"put {saved_count} is refused: {str(error)[:120]}")
        purge = pool.run_command("rm", "--recursive", "--purge", "lab-00:raw/old", timeout="20s")
        if purge.returncode != 0 or saved_count < 300:
            raise RuntimeError(f"saved_count is {saved_count}, and the purge printed {purge.stderr}")

        def count_purged_values():
            return {node: count for node in replicas if (count := count_occurrences(pool, node, MARKER))}

        wait_until(lambda: not count_purged_values(), RECOVERY_TIMEOUT_SECONDS, 2)
        remaining_counts, status = count_purged_values(), pool.get_status()
        print(
            f"status after the purge: health {status['health']}, copy_counts {status['copy_counts']}, "
            f"problems {status['problems']}"
        )

        pool.stop_node(replicas[-1])
        try:
            client.put("lab-00:raw/new", os.urandom(VALUE_BYTES))
            put_result = "saved"
        except jesper.UnavailableError as error:
            print(str(error)[:260])
            put_result = "refused"
        print(
            "expected no purged value on any replica, and a saved put with four replicas up; "
            f"got purged values {remaining_counts}, and a {put_result} put"
        )
        return int(bool(remaining_counts) or put_result != "saved")


def test_full_replica_never_purges(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
