"""Completes a multipart upload with parts 1 and 2, and then again with parts 1, 2 and 3."""

from botocore.exceptions import ClientError

from regressions.harness.pool import Pool
from regressions.harness.s3 import start_s3_client

TARGET = {"Bucket": "raw", "Key": "table"}


def check_second_completion(is_control):
    with Pool(is_json=False) as pool:
        pool.start_all()
        _, s3 = start_s3_client(pool)
        s3.create_bucket(Bucket="raw")
        upload = TARGET | {"UploadId": s3.create_multipart_upload(**TARGET)["UploadId"]}
        bodies = [b"first,", b"second,", b"third"]
        parts = [
            {"PartNumber": number, "ETag": s3.upload_part(**upload, PartNumber=number, Body=body)["ETag"]}
            for number, body in enumerate(bodies, 1)
        ]
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts if is_control else parts[:2]})
        expected = b"".join(bodies)
        try:
            s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts}, MpuObjectSize=len(expected))
        except ClientError as error:
            print(f"the second completion is refused: {error}")
            return None
        value = s3.get_object(**TARGET)["Body"].read()
        if value != expected:
            return f"expected an error, or the object {expected!r}; got 200 and the object {value!r}"
    return None


def test_completion_ignores_part_list(is_control):
    violation = check_second_completion(is_control)
    assert not violation, violation
