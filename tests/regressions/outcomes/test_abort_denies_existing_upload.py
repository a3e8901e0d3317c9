"""AbortMultipartUpload must end an upload whose completion failed; 404 must mean that the upload does not exist.

Two uploads of one key complete concurrently with `If-None-Match: *`, and the one that gets 412 is aborted.
`--control` completes them one after the other.
"""

from concurrent.futures import ThreadPoolExecutor

from regressions.harness.pool import Pool
from regressions.harness.s3 import Gateway, call_s3


def check_aborts(pool, is_control):
    s3, failures = Gateway(pool).create_client(), []
    s3.create_bucket(Bucket="raw")
    for index in range(10):
        uploads = []
        for value in [b"first", b"second"]:
            target = {"Bucket": "raw", "Key": f"object-{index}"}
            target["UploadId"] = s3.create_multipart_upload(**target)["UploadId"]
            etag = s3.upload_part(**target, PartNumber=1, Body=value)["ETag"]
            uploads.append((target, {"Parts": [{"PartNumber": 1, "ETag": etag}]}))

        def complete_upload(upload, **condition):
            return call_s3(s3.complete_multipart_upload, **upload[0], MultipartUpload=upload[1], **condition)[0]

        with ThreadPoolExecutor(1 if is_control else 2) as executor:
            statuses = list(executor.map(lambda upload: complete_upload(upload, IfNoneMatch="*"), uploads))
        assert sorted(statuses) == [200, 412], statuses
        upload = uploads[statuses.index(412)]
        abort_result = call_s3(s3.abort_multipart_upload, **upload[0])[:2]
        listed_ids = [entry["UploadId"] for entry in s3.list_multipart_uploads(Bucket="raw").get("Uploads", [])]
        if abort_result[0] in (204, 404) and upload[0]["UploadId"] in listed_ids:
            failures.append(
                f"expected no upload after an abort that returned {abort_result}; got a listed upload, "
                f"whose later completion returned {complete_upload(upload)}"
            )
    return failures


def test_abort_denies_existing_upload(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_aborts(pool, is_control)
    assert not violation, violation
