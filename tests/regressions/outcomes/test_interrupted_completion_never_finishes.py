"""An upload whose gateway died during CompleteMultipartUpload must be completable after a restart, also 10 minutes later.

To shorten that wait, the clock of the killed gateways is 580 s behind, which writers accept. Needs libfaketime.
`--control` repeats each completion at once.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from regressions.harness.clock_faults import build_clock_environment
from regressions.harness.pool import Pool
from regressions.harness.s3 import Gateway, call_s3

ROUND_COUNT = 16
CLOCK_ENVIRONMENT = build_clock_environment(-580)


def check_completions(pool, is_control):
    pool.run_checked("namespace", "create", "raw", "--shared")
    s3, requests, duration_seconds = Gateway(pool, "--timeout=3s").create_client(attempt_count=3), [], None
    for index in range(ROUND_COUNT):
        request = {"Bucket": "raw", "Key": f"object-{index}"}
        request["UploadId"] = s3.create_multipart_upload(**request)["UploadId"]
        etag = s3.upload_part(**request, PartNumber=1, Body=b"12.5")["ETag"]
        request["MultipartUpload"] = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
        with mock.patch.dict(os.environ, CLOCK_ENVIRONMENT):
            gateway = Gateway(pool)
        first_s3 = gateway.create_client()
        first_s3.list_objects_v2(Bucket="raw")
        with ThreadPoolExecutor(1) as executor:
            start = time.monotonic()
            first_attempt = executor.submit(call_s3, first_s3.complete_multipart_upload, **request)
            if duration_seconds is None:
                assert first_attempt.result()[0] == 200
                duration_seconds = time.monotonic() - start
            else:
                time.sleep(duration_seconds * index / (2 * ROUND_COUNT))
            gateway.kill()
        if is_control:
            call_s3(s3.complete_multipart_upload, **request)
        requests.append(request)
    time.sleep(35)
    s3.put_object(Bucket="raw", Key="other", Body=b"")

    def describe_failure(request):
        status, _, message = call_s3(s3.complete_multipart_upload, **request)
        if call_s3(s3.head_object, Bucket="raw", Key=request["Key"])[0] != 200:
            return f"{request['Key']}: expected a completed object; got {status} three times and no object: {message[:150]}"

    with ThreadPoolExecutor(8) as executor:
        return [failure for failure in executor.map(describe_failure, requests) if failure]


def test_interrupted_completion_never_finishes(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_completions(pool, is_control)
    assert not violation, violation
