"""A replica is down while 150 MB in many shards are purged and 135 MB are saved. After its restart it must catch up.

Its file system of 245 MB holds either state, and no other program uses it. The control's file system has 500 MB.
"""

import os
import random
import signal
import time

import jesper

from regressions.harness.disk_faults import count_occurrences, mount_tmpfs
from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

MARKER = b"purged-value-marker"


def check_scenario(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--limit=split_byte_count=8000000") as pool:
        node = pool.nodes[-1]
        mount_tmpfs(pool, node, 500_000_000 if is_control else 245_000_000)
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")

        def put_values(value_prefix, value_bytes):
            # A random order spreads each shard over all segments.
            owner_client = jesper.Client(str(pool.get_config()), timeout=60)
            for index in random.sample(range(300), 300):
                owner_client.put(f"lab-00:data/large/{index:03}", value_prefix + os.urandom(value_bytes))

        # These make a checkpoint take about 2 MB.
        pool.run_checked("namespace", "create", "data", "--shared", lab="lab-01")
        client = jesper.Client(str(pool.get_config("lab-01")), timeout=60)
        client.put_many([(f"lab-01:data/{index:05}-{'k' * 100}", b"1") for index in range(10_000)])
        put_values(MARKER, 500_000)
        time.sleep(10)
        print(pool.describe_problems()[-1:])
        pool.stop_node(node, signal.SIGTERM)
        pool.run_checked("rm", "--recursive", "--purge", "lab-00:data/large")
        put_values(b"", 450_000)
        time.sleep(13)
        pool.start_node(node)
        if not wait_until(lambda: count_occurrences(pool, node, MARKER) == 0, 150, 3):
            return f"the node keeps {count_occurrences(pool, node, MARKER)} purged values"


def test_shrinking_imports_block_compaction(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
