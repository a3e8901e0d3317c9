"""A burst takes a lab far above its quota. `gc` is interrupted, and every version that is still listed as live must be
readable. `--control` leaves the burst out.
"""

import os

import jesper

from regressions.harness.pool import Pool
from regressions.harness.support import MIB, MissedTriggerError, require_within, wait_until

ADDRESSES = [f"lab-00:raw/{index:02}" for index in range(30)]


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
            client.put_many(((f"lab-00:raw/padding/{index}", padding) for index in range(50)), return_exceptions=True)
            if not wait_until(lambda: pool.get_status()["quota"]["used_bytes"] > 63_000_000, 20):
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
