"""A CompleteMultipartUpload that is repeated after a gateway's death must not report that a saved object is unchanged.

The first gateway is killed during the request, and the same request goes to a second one, as an SDK's retry does.
`--control` kills the gateway after its response.
"""

import collections
import os
import time
from concurrent.futures import ThreadPoolExecutor

from regressions.harness.pool import Pool
from regressions.harness.s3 import Gateway, call_s3

PART_COUNT, ROUND_COUNT = 40, 30


def upload_parts(s3, key):
    target = {"Bucket": "raw", "Key": key}
    target["UploadId"] = s3.create_multipart_upload(**target)["UploadId"]
    values = [os.urandom(1000) for _ in range(PART_COUNT)]

    def upload_part(index):
        etag = s3.upload_part(**target, PartNumber=index + 1, Body=values[index])["ETag"]
        return {"PartNumber": index + 1, "ETag": etag}

    with ThreadPoolExecutor(8) as executor:
        return target | {"MultipartUpload": {"Parts": list(executor.map(upload_part, range(PART_COUNT)))}}, b"".join(
            values
        )


def check_retries(pool, is_control):
    s3, counts = Gateway(pool).create_client(attempt_count=5), collections.Counter()
    s3.create_bucket(Bucket="raw")
    duration_seconds = None
    for index in range(2 * ROUND_COUNT + 1):
        request, value = upload_parts(s3, f"object-{index}")
        request |= {"IfNoneMatch": "*"} if index % 2 else {}
        gateway = Gateway(pool)
        first_s3 = gateway.create_client()
        first_s3.list_objects_v2(Bucket="raw")
        with ThreadPoolExecutor(1) as executor:
            start = time.monotonic()
            first_attempt = executor.submit(call_s3, first_s3.complete_multipart_upload, **request)
            if duration_seconds is None or is_control:
                assert first_attempt.result()[0] == 200
                duration_seconds = time.monotonic() - start
            else:
                time.sleep(duration_seconds * (index // 2) / ROUND_COUNT)
            gateway.kill()
        time.sleep(0.1)
        status, code, _ = call_s3(s3.complete_multipart_upload, **request)
        read_status, _, response = call_s3(s3.get_object, Bucket="raw", Key=request["Key"])
        is_saved = read_status == 200 and response["Body"].read() == value
        if status != 503 and (status, is_saved) != (200, True):
            counts[f"{status} {code} ({'the object is saved' if is_saved else 'no object'})"] += 1
    return [f"expected 200 for each repeated completion; got {dict(counts)}"] if counts else []


def test_retried_completion_reports_failure(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_retries(pool, is_control)
    assert not violation, violation
