"""The first attempt of an UploadPart stalls. Its retry succeeds, and the upload is completed. The first attempt then
ends. After `gc`, the lab must be charged for the object only once.

With `--control` the first attempt ends before Complete.
"""

import http.client
import os
import time

import pytest

from regressions.harness.pool import Pool
from regressions.harness.s3 import Gateway
from regressions.harness.support import wait_until

PART_BYTES = 8 << 20


def finish_attempt(connection, rest):
    try:
        connection.send(rest)
        print("the first attempt got status", connection.getresponse().status)
    except (OSError, http.client.HTTPException) as error:
        print("the first attempt failed:", error)


@pytest.mark.xfail(reason="the chunks of a part that ends after Complete stay")
def test_late_part_is_never_collected(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        gateway = Gateway(pool)
        s3 = gateway.create_client()
        upload, body = {"Bucket": "raw", "Key": "scan"}, os.urandom(PART_BYTES)
        upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
        url = s3.generate_presigned_url("upload_part", Params=upload | {"PartNumber": 1})
        connection = http.client.HTTPConnection("127.0.0.1", gateway.port, timeout=60)
        connection.request(
            "PUT", url.removeprefix(gateway.endpoint.rstrip("/")), body[:100], {"content-length": str(PART_BYTES)}
        )
        time.sleep(2)
        etag = s3.upload_part(**upload, PartNumber=1, Body=body)["ETag"]
        if is_control:
            finish_attempt(connection, body[100:])
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
        if not is_control:
            finish_attempt(connection, body[100:])

        def get_total_bytes():
            pool.run_checked("gc", "--upload-idle-timeout", "0s")
            return sum(row["total_bytes"] for row in pool.query_json("du"))

        assert wait_until(lambda: get_total_bytes() < 1.2 * PART_BYTES, 15, 3), (
            f"expected a charge of about {PART_BYTES} bytes after gc; got {get_total_bytes()}"
        )
