"""Four multipart uploads of one key send Complete with `If-None-Match: *` at the same time, and three get 412. Other puts
then reach the nodes' disk limits. Aborting those three must succeed and free their space.

`--control` sends the Complete requests one after another.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.harness.pool import Pool
from regressions.harness.s3 import Gateway, call_s3
from regressions.harness.support import require, wait_until


def upload_part(s3):
    """Creates an upload with one part. Returns the upload's parameters and the part's ETag."""
    upload = {"Bucket": "raw", "Key": "table"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    return upload, s3.upload_part(**upload, PartNumber=1, Body=os.urandom(12_000_000))["ETag"]


def complete_upload(s3, upload, etag):
    parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
    return call_s3(s3.complete_multipart_upload, **upload, MultipartUpload=parts, IfNoneMatch="*")[1]


def put_value(pool, byte_count):
    return (
        pool.run_command("put", "-", "lab-00:raw/other", input_text=os.urandom(byte_count // 2).hex()).returncode == 0
    )


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="a full disk refuses the abort after a failed Complete", strict=False)
def test_full_disk_refuses_abort(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--disk-limit", "60MB", timeout="5s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared", timeout="20s")
        s3 = Gateway(pool).create_client()
        uploads = [upload_part(s3) for _ in range(4)]
        with ThreadPoolExecutor(1 if is_control else len(uploads)) as executor:
            responses = list(executor.map(lambda upload: complete_upload(s3, *upload), uploads))
        refused_queries = [query for (query, _), text in zip(uploads, responses) if "PreconditionFailed" in text]
        require(
            (len(refused_queries) == len(uploads) - 1),
            f"expected one success and PreconditionFailed otherwise, got {responses}",
        )
        for byte_count in (900_000, 30_000, 500):
            require(
                wait_until(lambda: not put_value(pool, byte_count), 30, 0),
                f"puts of {byte_count} bytes do not fill the disks",
            )
        for _ in range(2):
            refused_queries = [
                query for query in refused_queries if call_s3(s3.abort_multipart_upload, **query)[0] != 204
            ]
        assert not refused_queries, f"expected 204 from AbortMultipartUpload; {len(refused_queries)} of 3 are refused"
        assert wait_until(lambda: put_value(pool, 900_000), 40, 1), "expected free space after the aborts"
