"""Purging small records on nearly full replicas fills all their file systems, after which listings and purges fail.

No other program writes to the file systems. The control purges a hundredth of the records.
"""

import os

import jesper

from regressions.harness.disk_faults import mount_tmpfs
from regressions.harness.pool import Pool
from regressions.harness.support import MIB, measure_wait

FILE_SYSTEM_BYTES = 155 * MIB
PADDING = "x" * 500
BATCH_SIZE = 1000
READ_TIMEOUT_SECONDS = 30


def check_scenario(is_control):
    with Pool(
        "--labs", 6, "--nodes-per-lab", 1, "--limit", "split_updates_per_second=1000000", is_text=False, timeout="5s"
    ) as pool:
        replicas = pool.nodes[1:]
        for node in replicas:
            mount_tmpfs(pool, node, FILE_SYSTEM_BYTES)
        pool.start_all()
        client = jesper.Client(str(pool.get_config()), timeout=8)
        client.create_namespace("raw", shared=True)
        client.put("lab-00:raw/large", os.urandom(900_000))
        for batch_index in range(200):
            items = [(f"lab-00:raw/old/{batch_index}/{index}{PADDING}", b"12.5") for index in range(BATCH_SIZE)]
            errors = [
                result for result in client.put_many(items, return_exceptions=True) if isinstance(result, Exception)
            ]
            if errors:
                break
        if not errors or "full disk" not in str(errors[0]):
            raise RuntimeError(f"the disks are not full after {batch_index} batches: {errors[:1]}")

        def list_free_mebibytes():
            statistics = [os.statvfs(pool.get_data_directory(node)) for node in replicas]
            return [entry.f_bavail * entry.f_frsize // MIB for entry in statistics]

        print(f"puts are refused after {batch_index * BATCH_SIZE} records; free MiB: {list_free_mebibytes()}")
        pool.run_command("ls", "--limit", 1, "lab-00:raw/", lab="lab-03", timeout="8s").check_returncode()
        prefix = "lab-00:raw/old/0" if is_control else "lab-00:raw/old"
        purge = pool.run_command("rm", "--recursive", "--purge", prefix, timeout="8s")
        print(
            f"the purge exits with {purge.returncode} after {len(purge.stdout.splitlines())} keys; "
            f"free MiB: {list_free_mebibytes()}"
        )

        def can_list():
            return pool.run_command("ls", "lab-00:raw/", lab="lab-03", timeout="8s").returncode == 0

        is_listed = measure_wait(can_list, READ_TIMEOUT_SECONDS, 1) is not None
        is_purged = pool.run_command("rm", "--purge", "lab-00:raw/large", timeout="8s").returncode == 0
        print(
            "expected a listing and a further purge to succeed on full replicas; "
            f"got listing succeeded: {is_listed}, purge succeeded: {is_purged}, free MiB: {list_free_mebibytes()}"
        )
        return int(not (is_listed and is_purged))


def test_purge_fills_file_system(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
