"""A burst takes a lab far above its quota. `gc` is interrupted, and every version that is still listed as live must be
readable. `--control` leaves the burst out.
"""

import os

import jesper
import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import MIB, MissedTriggerError, require_within, wait_until

ADDRESSES = [f"lab-00:raw/{index:02}" for index in range(30)]
# With more refusals, the usage stays below 63 MB.
MAX_REFUSED_COUNT = 15


# The burst races the writer's view of the usage, and on a busy machine it mostly loses.
@pytest.mark.max_attempts(120)
@pytest.mark.cores(4)
def test_interrupted_gc_above_quota_leaves_unreadable_version(is_control):
    limits = ["--tier=0,40MB,1000", "--limit=split_byte_count=40MB"]
    with Pool("--labs=6", "--nodes-per-lab=1", *limits, timeout="60s", is_text=False) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--retention", "20s")
        client = jesper.Client(pool.get_config(), timeout=60)
        for size in (MIB + 1, 1):
            client.put_many((address, os.urandom(size)) for address in ADDRESSES)
        if not is_control:
            padding = os.urandom(900_000)
            items = ((f"lab-00:raw/padding/{index}", padding) for index in range(50))
            results = client.put_many(items, return_exceptions=True)
            refused_count = sum(isinstance(result, jesper.QuotaExceededError) for result in results)
            is_far_above_quota = lambda: pool.get_status()["quota"]["used_bytes"] > 63_000_000
            if refused_count > MAX_REFUSED_COUNT or not wait_until(is_far_above_quota, 20):
                raise MissedTriggerError("the quota stopped the burst within its tolerance")
        count_chunks = lambda: len(list(client.list("lab-00:_chunks/")))
        chunk_count = count_chunks()

        def interrupt_collection():
            process = pool.start_command("gc")
            while count_chunks() == chunk_count and process.poll() is None:
                pass
            process.kill()
            process.wait()
            return count_chunks() < chunk_count

        require_within(interrupt_collection, 120, "the removal of a chunk")
        unreadable = [
            address
            for address in ADDRESSES
            if pool.run_command("get", address, "--version", 1).returncode
            and pool.query_checked("history", address)[0]["state"] == "live"
        ]
        assert not unreadable, f"expected readable live versions; got {len(unreadable)} unreadable ones"
