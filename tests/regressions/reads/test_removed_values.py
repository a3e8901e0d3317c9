"""A value that is removed from a snapshot, or from under an open file, is an error and never an absent key."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import jesper
import numpy
import pytest
import zarr

from regressions.harness.pause_points import wait_for_pause
from regressions.harness.pool import Pool
from regressions.harness.s3 import ACCESS_KEY, SECRET_KEY, Gateway, call_s3
from regressions.harness.support import MIB, require, require_within

from .support import replicate_all_writes

ROW_COUNT, COLUMN_COUNT = 8, 1 << 17


def start_pool(pool, *namespace_options):
    pool.start_all()
    pool.run_checked("namespace", "create", "paper", "--shared", *namespace_options)


def create_snapshot(pool):
    pool.run_checked("snapshot", "create", "v1", "--namespace", "paper")


def save_archive(pool):
    """Returns the elements of the zipped array."""
    elements = numpy.random.default_rng(1).random((ROW_COUNT, COLUMN_COUNT)) + 1
    with zarr.storage.ZipStore(pool.root / "scan.zip", mode="w") as store:
        zarr.create_array(store, data=elements, chunks=(1, COLUMN_COUNT), compressors=None)
    pool.run_checked("put", pool.root / "scan.zip", "lab-00:paper/scan.zip")
    return elements


def open_archive(pool, address):
    options = {"jesper": {"config": str(pool.get_config("lab-01")), "timeout": 60}}
    return zarr.open_array(f"zip://::jesper://{address}", mode="r", storage_options=options)


def check_no_fill_values(array, elements, is_control):
    """A lagging replica can still serve a removed chunk."""
    try:
        assert (array[:] == elements).all()
    except jesper.JesperError as error:
        assert not is_control and not isinstance(error, OSError), error


def test_deleted_snapshot_gives_fill_values(is_control):
    with Pool() as pool:
        start_pool(pool)
        zarr.create_array(pool.root / "array", shape=(8,), chunks=(2,), dtype="i4")[:] = range(1, 9)
        pool.run_checked("sync", pool.root / "array", "lab-00:paper/array")
        create_snapshot(pool)
        gateway = Gateway(pool, "--timeout=60s")
        options = {"endpoint_url": gateway.endpoint, "key": ACCESS_KEY, "secret": SECRET_KEY}
        array = zarr.open_array("s3://lab-00.paper.v1/array", mode="r", storage_options=options)
        assert array[:].tolist() == list(range(1, 9))
        if is_control:
            return
        pool.run_checked("snapshot", "delete", "v1")
        with pytest.raises(PermissionError):
            array[:]
        s3 = gateway.create_client()
        assert call_s3(s3.head_object, Bucket="lab-00.paper.v1", Key="array/c/0")[0] == 403
        assert call_s3(s3.list_objects_v2, Bucket="lab-00.paper.v1")[0] == 403
        assert call_s3(s3.head_bucket, Bucket="lab-00.paper.v1")[0] == 404
        assert call_s3(s3.get_object, Bucket="lab-00.paper.v2", Key="array/c/0")[:2] == (404, "NoSuchBucket")


def test_purged_archive_gives_fill_values(is_control):
    with Pool() as pool:
        start_pool(pool)
        elements = save_archive(pool)
        create_snapshot(pool)
        arrays = [open_archive(pool, f"lab-00:{namespace}/scan.zip") for namespace in ("paper", "paper@v1")]
        if not is_control:
            pool.run_checked("rm", "--purge", "lab-00:paper/scan.zip")
        for array in arrays:
            check_no_fill_values(array, elements, is_control)


def test_expired_archive_gives_fill_values(is_control):
    def is_expired():
        pool.run_command("gc")
        return pool.query_checked("history", "lab-00:paper/scan.zip")[0]["state"] == "purged"

    with Pool() as pool:
        start_pool(pool, "--retention=1s")
        elements = save_archive(pool)
        array = open_archive(pool, "lab-00:paper/scan.zip")
        if not is_control:
            pool.run_checked("mv", "lab-00:paper/scan.zip", "lab-00:paper/done/scan.zip")
            require_within(is_expired, 120, "the expiry of version 1", 1)
            pool.run_command("gc")
        check_no_fill_values(array, elements, is_control)


def test_snapshot_bucket_reports_purge_as_404(is_control):
    """The purge falls between the gateway's reads of the manifest and of the first chunk."""
    with Pool() as pool, ThreadPoolExecutor() as executor:
        start_pool(pool)
        pool.run_checked("put", "-", "lab-00:paper/chunk", input_bytes=os.urandom(2 * MIB))
        create_snapshot(pool)
        os.environ["JESPER_TEST_PAUSE_POINT"] = "before-s3-value-read"
        # The paused gateway can hold a lock in its state directory.
        pool.command_defaults["config"] = pool.create_client("lab-01")
        gateway = Gateway(pool, "--timeout=120s")
        pool.command_defaults["config"] = None
        del os.environ["JESPER_TEST_PAUSE_POINT"]
        s3 = gateway.create_client(read_timeout=240)
        response = executor.submit(call_s3, s3.get_object, Bucket="lab-00.paper.v1", Key="chunk")
        require(wait_for_pause(gateway.process), "the gateway has ended")
        if not is_control:
            pool.run_checked("rm", "--purge", "lab-00:paper/chunk")
            replicate_all_writes(pool, "lab-00:paper/chunk")
        gateway.process.send_signal(signal.SIGCONT)
        result = response.result()
        assert result[:2] == ((200, "") if is_control else (403, "InvalidObjectState")), result


def test_snapshot_cp_reports_purge_as_unavailable(is_control):
    with Pool() as pool:
        start_pool(pool)
        pool.save_value("lab-00:paper/table", "first")
        create_snapshot(pool)
        pool.run_checked("rm", "--purge", "lab-00:paper/table")
        if not is_control:
            pool.save_value("lab-00:paper/table", "second")
        result = pool.run_command("cp", "lab-00:paper@v1/table", "lab-00:paper/copy")
        assert result.returncode == 3 and "purged" in result.stderr, result
