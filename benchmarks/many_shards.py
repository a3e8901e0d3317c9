"""Measures the installed Python package's `put_many` on one shard and on about a thousand, and checks the versions."""

import argparse
import os
import random
import tempfile
import time
from pathlib import Path

import jesper

from pool import start_pool

ITEM_COUNT = 50_000
RECORDS_PER_SMALL_SHARD = 64
VALUE_BYTES = 1024


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for record_count in (ITEM_COUNT * 2, RECORDS_PER_SMALL_SHARD):
        limits = [f"--limit=split_record_count={record_count}", "--limit=split_updates_per_second=1000000"]
        with tempfile.TemporaryDirectory() as directory, start_pool(arguments.binary, Path(directory), *limits) as pool:
            client = jesper.Client(pool.directory / "lab-00/client.toml")
            addresses = [f"lab-00:data/{random.getrandbits(64):016x}" for _ in range(ITEM_COUNT)]
            # The first two passes split the shards, and fetch their routes.
            rates = [measure_put_rate(client, addresses, version) for version in range(1, arguments.repeats + 3)]
            print(f"split_record_count {record_count}: {', '.join(f'{rate:.0f}' for rate in rates[2:])} puts/s")


def measure_put_rate(client: jesper.Client, addresses: list[str], version: int) -> float:
    items = [(address, os.urandom(VALUE_BYTES)) for address in random.sample(addresses, len(addresses))]
    start_time = time.monotonic()
    results = client.put_many(items)
    seconds = time.monotonic() - start_time
    assert [result.version for result in results] == [version] * len(items)
    return len(items) / seconds


if __name__ == "__main__":
    main()
