"""A possible loss removes the version of a 4 MiB value, whose chunks are in another replica group. No version refers to
them, so `rm --purge` and `gc --force` must free them.

With `--control` the two surviving replicas see the put, so the possible loss loses no write.
"""

import os
import time

import pytest

from regressions.harness.pool import Pool
from regressions.harness.possible_loss import delete_watermarks, erase_disks_and_accept_loss
from regressions.harness.support import require, wait_until

NAMES, CHUNK_ADDRESS = [f"{index:02}" for index in range(20)], "lab-00:_chunks/0"
LAYOUT = ["--labs=16", "--nodes-per-lab=1", "--first-lab-nodes=2", "--limit=split_record_count=8"]


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="the collector ignores chunks that no marker or version names", strict=False)
def test_lost_put_leaks_chunks(is_control):
    with Pool(*LAYOUT, timeout="3s") as pool:

        def find_separate_name():
            chunk_replicas = set(pool.locate_key(CHUNK_ADDRESS, timeout="60s")["replicas"])
            return next(
                (
                    name
                    for name in NAMES
                    if len(chunk_replicas & set(pool.locate_key(f"lab-00:raw/{name}", timeout="60s")["replicas"])) == 0
                ),
                None,
            )

        pool.start_all()
        pool.run_checked("namespace", "create", "raw", timeout="20s")
        source = pool.root / "source"
        source.mkdir()
        for name in NAMES:
            (source / name).write_text(name)
        pool.run_checked("sync", source, "lab-00:raw", timeout="20s")
        wait_until(find_separate_name, 90, 2)
        time.sleep(3)
        require(name := find_separate_name(), "every shard shares a replica with that of the chunks")
        address = f"lab-00:raw/{name}"
        replicas = pool.locate_key(address, timeout="60s")["replicas"]
        for node in [] if is_control else replicas[:2]:
            pool.stop_node(node)
        (source / name).write_bytes(os.urandom(4 << 20))
        pool.run_checked("put", source / name, address, timeout="20s")
        time.sleep(3 * is_control)
        delete_watermarks(pool)
        erase_disks_and_accept_loss(pool, replicas[2:])
        delete_watermarks(pool)
        pool.run_checked("rm", "-r", "--purge", "lab-00:raw/", timeout="20s")
        for _ in range(2):
            time.sleep(5)
            print("gc:", pool.run_checked("gc", "--force", "--upload-idle-timeout", "0s", timeout="20s").stdout.strip())
        markers, chunks = (
            pool.query_json("ls", f"lab-00:{namespace}/", timeout="20s") for namespace in ("_uploads", "_chunks")
        )
        print("markers:", markers, "du:", pool.query_json("du", "lab-00:raw", timeout="20s")[-1])
        assert not (chunks), f"expected no chunk after the purge of all keys and `gc --force`; {len(chunks)} remain"
