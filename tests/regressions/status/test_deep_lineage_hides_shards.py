"""Ascending keys split the last shard until its lineage has over 1,024 seals. The control stops at 300.

A large value at the end of each series keeps the last shard above `split_byte_count`, which only makes the splits faster.
"""

import re
import time

import jesper

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import HarnessError, describe_status

BATCH_SIZE, RESEED_DELAY_SECONDS, MAX_WRITE_SECONDS = 60, 0.2, 1500


def measure_lineage_depth(pool, client, address):
    """Counts the heads in a proof file: each seal's head names the lab's only node as its signer."""
    node_key = bytes.fromhex(re.search(r"active ([0-9a-f]{64})", (pool.directory / "lab0" / "lab.toml").read_text())[1])
    client.get(address, proof=pool.directory / "value.proof")
    return (pool.directory / "value.proof").read_bytes().count(node_key)


def check_pool(pool, is_control):
    pool.found_pool(6, 1, "--limit", "split_byte_count=400kB")
    client = jesper.Client(pool.get_config("lab0"), timeout=60)
    client.create_namespace("raw")
    index = series = seal_count = depth = 0
    start = measured_at = time.monotonic()
    sealed_at = 0
    while depth < (300 if is_control else 1050):
        if time.monotonic() - start > MAX_WRITE_SECONDS:
            raise HarnessError(f"the lineage has only {depth} seals after {MAX_WRITE_SECONDS} s")
        is_stalled = time.monotonic() - sealed_at > RESEED_DELAY_SECONDS
        series += is_stalled
        items = [(f"lab0:raw/{series:04}-{number:08}", b"1") for number in range(index, index + BATCH_SIZE)]
        client.put_many(items + [(f"lab0:raw/{series:04}-summary", bytes(410000))] * is_stalled)
        index += BATCH_SIZE
        current_count = pool.get_metrics("lab0.n0").get("certified_seals_total", 0)
        if is_stalled or current_count >= seal_count + 2:
            seal_count, sealed_at = current_count, time.monotonic()
        if time.monotonic() - measured_at > 3:
            depth, measured_at = measure_lineage_depth(pool, client, items[-1][0]), time.monotonic()
    time.sleep(3)
    for _ in range(3):
        status = pool.get_status("--timeout", "20s", lab="lab1")
        if not any(problem["kind"] == "no_quorum" for problem in status["problems"]):
            return None
    read = pool.run_client("lab0", "--timeout", "30s", "get", items[-1][0])
    print(describe_status(status, 2))
    return (
        f"expected no no_quorum with all nodes up (a get of the last key exits with {read.returncode}); got {status['health']}, with "
        f"{status['shard_count'] - 5} shards of lab0 listed, while its writer has {pool.get_metrics('lab0.n0')['writer_shards']:.0f}"
    )


def test_deep_lineage_hides_shards(is_control):
    with FoundedPool() as pool:
        violation = check_pool(pool, is_control)
    assert not violation, violation
