"""Records that are mostly key fill a file system until the next checkpoint no longer fits, so no purge frees space.

The control moves the padding from the keys to the values.
"""

import os

import jesper

from regressions.harness.disk_faults import count_occurrences, mount_tmpfs
from regressions.harness.pool import Pool
from regressions.harness.support import MIB, wait_until

MARKER = b"PURGED-VALUE-MARKER"
FILE_SYSTEM_BYTES = 180 * MIB
PADDING = "x" * 1000
BATCH_SIZE = 500
MAX_RECORD_COUNT = 200_000
PURGE_TIMEOUT_SECONDS = 60
# Two replicas may be behind the quorum when the disks fill, which is a separate defect.
MAX_LAGGING_REPLICAS = 2


def check_scenario(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, is_text=False, timeout="5s") as pool:
        replicas = pool.nodes[1:]
        for node in replicas:
            mount_tmpfs(pool, node, FILE_SYSTEM_BYTES)
        pool.start_all()
        client = jesper.Client(str(pool.get_config()), timeout=8)
        client.create_namespace("raw", shared=True)
        for index in range(200):
            client.put(f"lab-00:raw/old/{index}", MARKER + os.urandom(100_000))
        key_padding, value = ("", PADDING.encode()) if is_control else (PADDING, b"1")
        for start in range(0, MAX_RECORD_COUNT, BATCH_SIZE):
            items = [(f"lab-00:raw/small/{start + index:08d}{key_padding}", value) for index in range(BATCH_SIZE)]
            errors = [
                result for result in client.put_many(items, return_exceptions=True) if isinstance(result, Exception)
            ]
            if errors:
                break
        if not errors or "full disk" not in str(errors[0]):
            raise RuntimeError(f"the disks are not full after {start} records: {errors[:1]}")
        purge = pool.run_command("rm", "--recursive", "--purge", "lab-00:raw/old", timeout="20s")
        if purge.returncode != 0:
            raise RuntimeError(f"the purge failed: {purge.stderr}")

        def list_unpurged_replicas():
            return [node for node in replicas if count_occurrences(pool, node, MARKER)]

        wait_until(lambda: len(list_unpurged_replicas()) <= MAX_LAGGING_REPLICAS, PURGE_TIMEOUT_SECONDS, 3)
        unpurged_count = len(list_unpurged_replicas())
        for node in replicas:
            metrics, statistics = pool.get_metrics(node), os.statvfs(pool.get_data_directory(node))
            print(
                f"{node}: {metrics.get('checkpoints_total')} checkpoints, "
                f"{metrics.get('written_checkpoint_bytes_total', 0) / MIB:.0f} MiB written for checkpoints, "
                f"{statistics.f_bavail * statistics.f_frsize // MIB} MiB free"
            )
        print(
            f"expected a purge of 20 MB to leave the files of at least 3 replicas within {PURGE_TIMEOUT_SECONDS} s; "
            f"got {unpurged_count} of 5 replicas that keep the values"
        )
        return int(unpurged_count > MAX_LAGGING_REPLICAS)


def test_checkpoint_exceeds_free_space(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
