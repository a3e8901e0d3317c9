"""Multipart uploads through boto3."""

import base64
import hashlib
import io
import os

import pytest

from support import MIB, expect_error, list_keys, read_object


def start_upload(s3, target, **options):
    return target | {"UploadId": s3.create_multipart_upload(**target, **options)["UploadId"]}


def upload_parts(s3, upload, bodies):
    return [
        {"PartNumber": number, "ETag": s3.upload_part(**upload, PartNumber=number, Body=body)["ETag"]}
        for number, body in enumerate(bodies, 1)
    ]


def complete_upload(s3, upload, parts, **options):
    return s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts}, **options)


def test_managed_upload_copy_and_download(s3, target):
    data, copy = os.urandom(17 * MIB), target | {"Key": "copy"}
    s3.upload_fileobj(io.BytesIO(data), **target, ExtraArgs={"Metadata": {"a": "b"}})
    digests = b"".join(
        hashlib.md5(data[start : start + 8 * MIB]).digest() for start in range(0, len(data), 8 * MIB)
    )
    head = s3.head_object(**target)
    assert (head["ETag"], head["Metadata"]) == (f'"{hashlib.md5(digests).hexdigest()}-3"', {"a": "b"})
    s3.copy(target, **copy)
    output = io.BytesIO()
    s3.download_fileobj(**copy, Fileobj=output)
    assert output.getvalue() == data


@pytest.mark.parametrize("algorithm", ["CRC32", "CRC32C", "CRC64NVME"])
def test_full_object_checksum_equals_that_of_one_put(s3, target, algorithm):
    bodies, field = [b"first", b"", os.urandom(1000)], f"Checksum{algorithm}"
    checksum = s3.put_object(**target, Body=b"".join(bodies), ChecksumAlgorithm=algorithm)[field]
    upload = start_upload(s3, target, ChecksumAlgorithm=algorithm, ChecksumType="FULL_OBJECT")
    parts = upload_parts(s3, upload, bodies)
    with expect_error(400, "BadDigest"):
        complete_upload(s3, upload, parts[1:], **{field: checksum})
    assert complete_upload(s3, upload, parts, **{field: checksum})[field] == checksum


def test_composite_checksum(s3, target):
    upload = start_upload(s3, target, ChecksumAlgorithm="SHA256")
    complete_upload(s3, upload, upload_parts(s3, upload, [b"a", b"b"]))
    digest = hashlib.sha256(hashlib.sha256(b"a").digest() + hashlib.sha256(b"b").digest()).digest()
    assert s3.get_object(**target)["ChecksumSHA256"] == f"{base64.b64encode(digest).decode()}-2"


def test_invalid_completion_leaves_the_upload_open(s3, target):
    s3.put_object(**target, Body=b"old")
    upload = start_upload(s3, target)
    first, second, third = upload_parts(s3, upload, [b"1", b"2", b"3"])
    [replacement] = upload_parts(s3, upload, [b"one"])
    for parts, options, status, code in [
        ([first, second], {}, 400, "InvalidPart"),
        ([third | {"PartNumber": 4}], {}, 400, "InvalidPart"),
        ([third | {"ChecksumCRC32": "AAAAAA=="}], {}, 400, "InvalidPart"),
        ([third, second], {}, 400, "InvalidPartOrder"),
        ([third], {"MpuObjectSize": 2}, 400, "InvalidRequest"),
        ([third], {"ChecksumType": "FULL_OBJECT"}, 400, "InvalidRequest"),
        ([third], {"IfNoneMatch": "*"}, 412, "PreconditionFailed"),
    ]:
        with expect_error(status, code):
            complete_upload(s3, upload, parts, **options)
    assert read_object(s3, target) == b"old"
    complete_upload(s3, upload, [replacement, third])
    assert read_object(s3, target) == b"one3"


def test_another_gateway_completes_the_upload_and_a_retry_succeeds(pool, s3, target):
    with pool.start_gateway() as first_gateway:
        client = first_gateway.create_client()
        upload = start_upload(client, target)
        parts = upload_parts(client, upload, [b"a", b"bb", b"ccc"])
    pages = s3.get_paginator("list_parts").paginate(**upload, MaxParts=2)
    assert [[part["Size"] for part in page["Parts"]] for page in pages] == [[1, 2], [3]]
    assert complete_upload(s3, upload, parts)["ETag"] == complete_upload(s3, upload, parts)["ETag"]
    assert read_object(s3, target) == b"abbccc"


def test_uploads_are_listed_until_aborted(s3, bucket):
    uploads = [start_upload(s3, {"Bucket": bucket, "Key": key}) for key in ["a", "a", "d/1", "d/2"]]
    paginator = s3.get_paginator("list_multipart_uploads")
    result = paginator.paginate(Bucket=bucket, Delimiter="/", MaxUploads=1).build_full_result()
    assert [item["UploadId"] for item in result["Uploads"]] == sorted(
        item["UploadId"] for item in uploads[:2]
    )
    assert result["CommonPrefixes"] == [{"Prefix": "d/"}]
    for upload in uploads:
        parts = upload_parts(s3, upload, [b"data"])
        s3.abort_multipart_upload(**upload)
        with expect_error(404, "NoSuchUpload"):
            complete_upload(s3, upload, parts)
    assert "Uploads" not in s3.list_multipart_uploads(Bucket=bucket)
    assert list_keys(s3, bucket) == []


def test_repeated_completion_reports_the_first_result_after_an_overwrite(s3, target):
    upload = start_upload(s3, target)
    parts = upload_parts(s3, upload, [b"a", b"b", b"c"])
    etag = complete_upload(s3, upload, parts[:2], IfNoneMatch="*")["ETag"]
    s3.put_object(**target, Body=b"later")
    assert complete_upload(s3, upload, parts[:2], IfNoneMatch="*")["ETag"] == etag
    for other_parts in [parts, parts[1:]]:
        with expect_error(404, "NoSuchUpload"):
            complete_upload(s3, upload, other_parts)
    with expect_error(400, "InvalidRequest"):
        complete_upload(s3, upload, parts[:2], MpuObjectSize=3)
    assert read_object(s3, target) == b"later"


def test_multipart_copy_onto_itself_keeps_a_concurrent_write(s3, bucket, target):
    def start_copy():
        upload = start_upload(s3, target)
        etag = s3.upload_part_copy(**upload, PartNumber=1, CopySource=target)["CopyPartResult"]["ETag"]
        return upload, [{"PartNumber": 1, "ETag": etag}]

    s3.put_object(**target, Body=b"old")
    complete_upload(s3, *start_copy())
    upload, parts = start_copy()
    s3.put_object(**target, Body=b"new")
    with expect_error(409, "OperationAborted"):
        complete_upload(s3, upload, parts)
    s3.abort_multipart_upload(**upload)
    assert "Uploads" not in s3.list_multipart_uploads(Bucket=bucket)
    assert read_object(s3, target) == b"new"
