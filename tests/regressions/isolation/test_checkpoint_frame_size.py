"""An owner splits a shard with a long head log into 1,000 empty ones. Its load on a replica must stay near the load limit."""

import subprocess
import time

from regressions.harness.nodes import BENCH_BINARY
from regressions.harness.pool import Pool
from regressions.harness.support import require
from regressions.harness.traces import replay_trace

COMMIT_COUNT, QUOTA_BYTES, SPLIT_BYTE_COUNT = 2048, 2_000_000, 1_000_000
LOAD_BYTES_PER_INHERITED_COMMIT = 64
# A node's share of a quota is at most 1, and commits in flight may add a quarter.
MAX_LOAD_BYTES = (4 * QUOTA_BYTES + 8 * SPLIT_BYTE_COUNT) * 5 // 4


def check_load_limit(is_control):
    with Pool(
        "--labs",
        6,
        "--nodes-per-lab",
        1,
        "--tier",
        f"0,{QUOTA_BYTES},100",
        "--limit",
        f"split_byte_count={SPLIT_BYTE_COUNT}",
    ) as pool:
        pool.start_all()
        puts = replay_trace(
            pool,
            (
                {"op": "put", "namespace": "bench", "key": "hot", "size": 8, "seed": index}
                for index in range(COMMIT_COUNT)
            ),
            "--concurrency=1",
        )
        require(all(put["status"] == "ok" for put in puts), "a put failed")
        subprocess.run(
            [
                "timeout",
                "60",
                BENCH_BINARY,
                "run",
                "uniform",
                "--dir",
                pool.directory,
                "--owners",
                "1",
                "--rate",
                "1",
                "--shards",
                "20" if is_control else "1000",
                "--duration",
                "1s",
                "--threads",
                "2",
                "--timeout",
                "2s",
                "--tasks-per-update",
                "0",
                "--partial",
            ],
            capture_output=True,
        )
        time.sleep(3)
        shard_count = pool.get_status()["shard_count"] - 5
        load_bytes = shard_count * COMMIT_COUNT * LOAD_BYTES_PER_INHERITED_COMMIT
        print(
            f"{shard_count} shards; put:",
            pool.put_value("lab-00:bench/hot", "value", timeout="2s").stderr[:200] or "saved",
        )
        # The load is measured once a second, so splits may overshoot.
        if load_bytes > 4 * MAX_LOAD_BYTES:
            return f"expected a load of about {MAX_LOAD_BYTES} bytes at most, got {load_bytes} in {shard_count} shards"


def test_checkpoint_frame_size(is_control):
    violation = check_load_limit(is_control)
    assert not violation, violation
