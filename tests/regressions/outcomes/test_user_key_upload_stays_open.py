"""With a default user key, a completed multipart upload must end, and a repeated completion must succeed.

`--control` also gives the key the purge permission.
"""

import time

from regressions.harness.pool import Pool
from regressions.harness.s3 import Gateway, call_s3


def check_upload(pool, is_control):
    pool.run_checked("namespace", "create", "raw")
    pool.run_checked(
        "user",
        "add",
        "gateway",
        "--namespace=raw",
        "--lab-dir",
        pool.directory / "lab-00",
        *(["--allow=read,write,delete,purge"] if is_control else []),
    )
    pool.command_defaults["config"] = str(pool.directory / "lab-00/users/gateway/client.toml")
    time.sleep(3)
    s3, failures = Gateway(pool).create_client(attempt_count=3), []
    for condition in [{}, {"IfNoneMatch": "*"}]:
        target = {"Bucket": "raw", "Key": f"object-{len(condition)}"}
        target["UploadId"] = s3.create_multipart_upload(**target)["UploadId"]
        parts = {"Parts": [{"PartNumber": 1, "ETag": s3.upload_part(**target, PartNumber=1, Body=b"12.5")["ETag"]}]}
        s3.complete_multipart_upload(**target, MultipartUpload=parts, **condition)
        actual = {
            "repeated completion": call_s3(s3.complete_multipart_upload, **target, MultipartUpload=parts, **condition)[
                0
            ],
            "later part": call_s3(s3.upload_part, **target, PartNumber=2, Body=b"12.7")[0],
            "listed uploads": len(s3.list_multipart_uploads(Bucket="raw", Prefix=target["Key"]).get("Uploads", [])),
        }
        if actual != (expected := {"repeated completion": 200, "later part": 404, "listed uploads": 0}):
            failures.append(f"condition {condition}: expected {expected}; got {actual}")
    return failures


def test_user_key_upload_stays_open(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_upload(pool, is_control)
    assert not violation, violation
