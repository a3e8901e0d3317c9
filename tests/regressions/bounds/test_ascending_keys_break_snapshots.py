"""A snapshot's size must not grow with the depth of its shards' lineages, or its index exceeds the size limit.

The control writes the keys in random order, which gives as many shards with a shallow lineage.
"""

import random
import time

import jesper

from regressions.harness.pool import Pool

SHARD_COUNT = 80


def test_ascending_keys_break_snapshots(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--limit", "split_byte_count=100kB") as pool:
        pool.start_all()
        client = jesper.Client(pool.get_config(), timeout=60)
        client.create_namespace("raw")
        index = series = seal_count = sealed_at = 0
        while pool.get_metrics("lab-00.n00").get("writer_shards", 0) < SHARD_COUNT:
            # A large value at the end of a series keeps the last shard above the limit, which only makes splits faster.
            is_stalled = time.monotonic() - sealed_at > 0.2
            series += is_stalled
            if is_control:
                items = [(f"lab-00:raw/{random.getrandbits(48):012x}", bytes(5000)) for _ in range(60)]
                time.sleep(0.1)
            else:
                items = [(f"lab-00:raw/{series:04}-{number:08}", b"1") for number in range(index, index + 60)]
                items += [(f"lab-00:raw/{series:04}-summary", bytes(101_000))] * is_stalled
            client.put_many(items)
            index += 60
            current_count = pool.get_metrics("lab-00.n00").get("certified_seals_total", 0)
            if is_stalled or current_count >= seal_count + 2:
                seal_count, sealed_at = current_count, time.monotonic()
        time.sleep(3)
        pool.run_checked("snapshot", "create", "first", "--namespace", "raw")
        [row] = pool.query_checked("ls", "lab-00:_snapshots/")
        shard_count = pool.get_metrics("lab-00.n00")["writer_shards"]
        print(f"{row['size']} bytes for {index + series} records in {shard_count} shards")
        assert row["size"] < 400 * (index + series) + 8000 * max(shard_count, SHARD_COUNT)
        pool.run_checked("snapshot", "export", "first", "-o", pool.root / "export")
        pool.run_checked("verify", pool.root / "export")
