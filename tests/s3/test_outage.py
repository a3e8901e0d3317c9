"""An unavailable shard must never look like absent data."""

import contextlib
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import numpy
import pytest
import zarr

from support import Pool, expect_error, list_keys

CHUNK_COUNT = 60


def locate_key(pool, key):
    return pool.read_rows("locate", f"lab-00:data/{key}")[0]


def wait_until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.2)


@contextlib.contextmanager
def pause_nodes(pool, names):
    process_ids = [
        row["pid"] for row in pool.read_rows("dev", "status", "--dir", pool.directory) if row["node"] in names
    ]
    assert len(process_ids) == len(names)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


def test_clients_fail_while_one_shard_is_unavailable(tmp_path):
    # The halves of a split share their replicas, unless the owner has a second node to write another group.
    pool = Pool(
        "outage", tmp_path / "pool", "--labs=10", "--first-lab-nodes=2", "--limit=split_record_count=50"
    )
    with pool, pool.start_gateway("--timeout=2s") as gateway:
        s3 = gateway.create_client(retries={"total_max_attempts": 1})
        pool.run_command("namespace", "create", "data")
        expected = numpy.arange(1, CHUNK_COUNT + 1)
        array = zarr.create_array(
            "s3://data", data=expected, chunks=(1,), storage_options={"endpoint_url": gateway.endpoint}
        )
        keys = list_keys(gateway.create_client(), "data")
        gateway.run_rclone("sync", "jesper:data", tmp_path / "copy")

        # The last chunk's shard loses three replicas, and the first chunk's at most two.
        wait_until(
            lambda: set(locate_key(pool, "c/0")["replicas"]) != set(locate_key(pool, "c/9")["replicas"])
        )
        spared = locate_key(pool, "c/0")["replicas"]
        paused = sorted(locate_key(pool, "c/9")["replicas"], key=spared.__contains__)[:3]
        with pause_nodes(pool, paused), ThreadPoolExecutor(10) as executor:
            assert array[0] == 1
            zarr_read = executor.submit(lambda: array[:])
            rclone_sync = executor.submit(
                gateway.run_rclone,
                "sync",
                "--retries=1",
                "--low-level-retries=1",
                "jesper:data",
                tmp_path / "copy",
            )
            requests = [
                executor.submit(s3.get_object, Bucket="data", Key="c/9"),
                executor.submit(s3.get_object, Bucket="data", Key="c/9-absent"),
                executor.submit(
                    s3.delete_objects, Bucket="data", Delete={"Objects": [{"Key": "c/9-absent"}]}
                ),
                executor.submit(s3.list_objects, Bucket="data"),
                executor.submit(list_keys, s3, "data", MaxKeys=5),
            ]
            for request in requests:
                with expect_error(503, "ServiceUnavailable"):
                    request.result()
            with pytest.raises(OSError, match="(?i)unavailable"):
                zarr_read.result()
            with pytest.raises(subprocess.CalledProcessError):
                rclone_sync.result()
            assert len(list((tmp_path / "copy/c").iterdir())) == CHUNK_COUNT

        assert (array[:] == expected).all()
        assert list_keys(gateway.create_client(), "data") == keys
