"""A lab has 20,000 records of 100 bytes in 4,000 shards, with the default pool settings. One replica gets a new disk
while the pool is idle. It must copy at least half of the shards within 120 s.

With `--control` the same records are in 400 shards.
"""

import subprocess
import time

import pytest

from regressions.harness.nodes import BENCH_BINARY
from regressions.harness.pool import Pool
from regressions.harness.support import require

TIMEOUT_SECONDS, REPLICA = 120, "lab-05.n00"


def get_cpu_seconds(process):
    with open(f"/proc/{process.pid}/stat") as stat:
        return sum(map(int, stat.read().rsplit(")", 1)[1].split()[11:13])) / 100


def count_incomplete_shards(pool):
    """Returns the number of shards that lack a copy and the number of all shards, or None if a node does not answer."""
    status = (pool.query_json("status", timeout="30s") or [{}])[0]
    if status.get("reachable_node_count") == len(pool.nodes):
        return sum(problem["kind"] == "missing_copies" for problem in status["problems"]), status["shard_count"]


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="the probes of thousands of shards saturate the replica", strict=False)
def test_new_disk_stalls_on_many_shards(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", timeout="3s") as pool:
        pool.start_all()
        subprocess.run(
            [
                BENCH_BINARY,
                "run",
                "uniform",
                "--dir",
                pool.directory,
                "--owners",
                "1",
                "--shards",
                "400" if is_control else "4000",
                "--preload",
                "20000",
                "--value-size",
                "100",
                "--rate",
                "10",
                "--duration",
                "1s",
                "--tasks-per-update",
                "0",
                "--timeout",
                "60s",
            ],
            check=True,
            capture_output=True,
            timeout=100,
        )
        time.sleep(15)
        pool.stop_node(REPLICA)
        pool.erase_disk(REPLICA)
        pool.start_node(REPLICA)
        start, counts = time.monotonic(), None
        while time.monotonic() - start < TIMEOUT_SECONDS:
            time.sleep(10)
            counts = count_incomplete_shards(pool) or counts
            print(
                f"{time.monotonic() - start:.0f} s: (incomplete, all) = {counts}; the replica has used "
                f"{get_cpu_seconds(pool.processes[REPLICA]):.0f} s of CPU",
                flush=True,
            )
            if counts and counts[0] <= counts[1] // 2:
                return
        require((counts is not None), "status never reached all nodes")
        raise AssertionError(
            f"expected five copies of at least half of the shards within {TIMEOUT_SECONDS} s; {counts[0]} of {counts[1]} still lack one"
        )
