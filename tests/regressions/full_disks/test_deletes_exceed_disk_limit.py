"""Tombstones are admitted without any space check, so removing keys takes a full node far above its disk limit.

The control removes nothing.
"""

import time

import jesper

from regressions.harness.disk_faults import set_disk_limit
from regressions.harness.pool import Pool
from regressions.harness.support import MIB, wait_until

DISK_LIMIT_BYTES = 30_000_000
# 12 MiB that are allocated ahead, and 8 MiB of commits in flight.
DOCUMENTED_EXCESS_BYTES = 20 * MIB
PADDING = "x" * 500
BATCH_SIZE = 500


def check_scenario(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--disk-limit", DISK_LIMIT_BYTES, is_text=False, timeout="5s") as pool:
        replicas = pool.nodes[1:]
        set_disk_limit(pool, pool.nodes[0], 100 * DISK_LIMIT_BYTES)
        pool.start_all()
        client = jesper.Client(str(pool.get_config()), timeout=8)
        client.create_namespace("raw", shared=True)
        for start in range(0, 100_000, BATCH_SIZE):
            items = [(f"lab-00:raw/old/{start + index:08d}{PADDING}", b"1") for index in range(BATCH_SIZE)]
            errors = [
                result for result in client.put_many(items, return_exceptions=True) if isinstance(result, Exception)
            ]
            if errors:
                break
        if not errors or "full disk" not in str(errors[0]):
            raise RuntimeError(f"the disks are not full after {start} records: {errors[:1]}")
        for flags in [] if is_control else [[], ["--purge"]]:
            result = pool.run_command("rm", "--recursive", *flags, "lab-00:raw/old", timeout="20s")
            print(f"rm --recursive {' '.join(flags)} exits with {result.returncode}")

        def measure_bytes(node, pattern="*"):
            try:
                return sum(path.stat().st_blocks * 512 for path in pool.get_data_directory(node).glob(pattern))
            except FileNotFoundError:
                return measure_bytes(node, pattern)

        max_bytes = DISK_LIMIT_BYTES + DOCUMENTED_EXCESS_BYTES
        time.sleep(5)
        wait_until(lambda: max(map(measure_bytes, replicas)) <= max_bytes, 40, 1)
        fullest_node = max(replicas, key=measure_bytes)
        print(
            f"expected at most {max_bytes / 1e6:.0f} MB with a disk limit of {DISK_LIMIT_BYTES / 1e6:.0f} MB; "
            f"got {measure_bytes(fullest_node) / 1e6:.0f} MB, of which {measure_bytes(fullest_node, '0*') / 1e6:.0f} MB are log"
        )
        return int(measure_bytes(fullest_node) > max_bytes)


def test_deletes_exceed_disk_limit(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
