"""Single-object operations through boto3."""

import base64
import datetime
import hashlib
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import ClientError

from support import MIB, expect_error, list_keys, read_object


@pytest.mark.parametrize("size", [0, 1, MIB - 1, MIB, 3 * MIB + 1])
def test_put_and_get_agree_with_the_native_client(pool, s3, target, size):
    data = os.urandom(size)
    etag = f'"{hashlib.md5(data).hexdigest()}"'
    assert s3.put_object(**target, Body=data)["ETag"] == etag
    head = s3.head_object(**target)
    assert (head["ETag"], head["ContentLength"]) == (etag, size)
    assert read_object(s3, target) == data
    assert pool.run_command("get", "lab-00:{Bucket}/{Key}".format(**target)) == data


def test_native_object_has_an_opaque_etag_that_follows_its_value(pool, s3, target):
    etags = set()
    for data in [b"first", b"other"]:
        pool.run_command("put", "-", "lab-00:{Bucket}/{Key}".format(**target), stdin=data)
        etag = s3.head_object(**target)["ETag"]
        assert etag.endswith('-1"')
        assert read_object(s3, target, IfMatch=etag) == data
        etags.add(etag)
    assert len(etags) == 2


def test_ranges(s3, target):
    data = os.urandom(3 * MIB)
    s3.put_object(**target, Body=data)
    for text, start, end in [
        ("0-0", 0, 1),
        (f"{MIB - 2}-{2 * MIB}", MIB - 2, 2 * MIB + 1),
        ("-5", len(data) - 5, len(data)),
        ("7-", 7, len(data)),
        ("9-999999999", 9, len(data)),
    ]:
        response = s3.get_object(**target, Range=f"bytes={text}")
        assert response["ResponseMetadata"]["HTTPStatusCode"] == 206
        assert response["ContentRange"] == f"bytes {start}-{end - 1}/{len(data)}"
        assert response["Body"].read() == data[start:end]
    with expect_error(416, "InvalidRange"):
        s3.get_object(**target, Range=f"bytes={len(data)}-")


def test_metadata_is_stored_copied_and_replaced(s3, target):
    attributes = {
        "Metadata": {"sample": "a b", "empty": ""},
        "ContentType": "text/csv; charset=utf-8",
        "ContentEncoding": "gzip",
        "CacheControl": "no-cache",
        "ContentDisposition": 'attachment; filename="a.csv"',
    }
    data, copy = os.urandom(2 * MIB), target | {"Key": "copy"}
    saved = s3.put_object(**target, Body=data, **attributes)
    result = s3.copy_object(**copy, CopySource=target)["CopyObjectResult"]
    assert (result["ETag"], result["ChecksumCRC32"]) == (saved["ETag"], saved["ChecksumCRC32"])
    for response in [s3.head_object(**target), s3.get_object(**copy, Range="bytes=0-0")]:
        assert {name: response[name] for name in attributes} == attributes
    assert s3.head_object(**copy, ResponseContentType="a/b")["ContentType"] == "a/b"

    s3.copy_object(**copy, CopySource=copy, MetadataDirective="REPLACE", Metadata={"new": "1"})
    assert s3.head_object(**copy)["Metadata"] == {"new": "1"}
    assert read_object(s3, copy) == data
    with expect_error(412, "PreconditionFailed"):
        s3.copy_object(**copy, CopySource=target, CopySourceIfNoneMatch=saved["ETag"])


@pytest.mark.parametrize("algorithm", ["CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"])
def test_checksum_is_verified_and_returned(s3, target, algorithm):
    field = f"Checksum{algorithm}"
    checksum = s3.put_object(**target, Body=b"original", ChecksumAlgorithm=algorithm)[field]
    assert s3.head_object(**target, ChecksumMode="ENABLED")[field] == checksum
    with expect_error(400, "BadDigest"):
        s3.put_object(**target, Body=b"corrupt", **{field: checksum})
    assert read_object(s3, target) == b"original"


def test_rejected_puts_store_nothing(s3, bucket, target):
    for options, status, code in [
        ({"ContentMD5": base64.b64encode(bytes(16)).decode()}, 400, "BadDigest"),
        ({"ContentMD5": "?"}, 400, "InvalidDigest"),
        ({"Metadata": {"large": "x" * 4000}}, 400, "InvalidArgument"),
        ({"Key": "k" * 1025}, 400, "KeyTooLongError"),
        ({"ACL": "public-read"}, 501, "NotImplemented"),
        ({"ObjectLockLegalHoldStatus": "ON"}, 501, "NotImplemented"),
        ({"WriteOffsetBytes": 0}, 501, "NotImplemented"),
    ]:
        for size in [1, 2 * MIB]:
            with expect_error(status, code):
                s3.put_object(**target | options, Body=bytes(size))
    assert list_keys(s3, bucket) == []
    assert "Uploads" not in s3.list_multipart_uploads(Bucket=bucket)


def test_conditional_writes(s3, target):
    with expect_error(404, "NoSuchKey"):
        s3.put_object(**target, IfMatch='"0"')
    etag = s3.put_object(**target, Body=b"1", IfNoneMatch="*")["ETag"]
    new_etag = s3.put_object(**target, Body=b"2", IfMatch=etag)["ETag"]
    for condition in [{"IfMatch": etag}, {"IfNoneMatch": "*"}]:
        with expect_error(412, "PreconditionFailed"):
            s3.put_object(**target, Body=b"3", **condition)
    with expect_error(412, "PreconditionFailed"):
        s3.delete_object(**target, IfMatch=etag)
    s3.delete_object(**target, IfMatch=new_etag)
    s3.put_object(**target, Body=b"4", IfNoneMatch="*")
    assert read_object(s3, target) == b"4"


@pytest.mark.parametrize("exists", [False, True])
def test_one_of_many_concurrent_conditional_puts_succeeds(s3, target, exists):
    condition = {"IfMatch": s3.put_object(**target)["ETag"]} if exists else {"IfNoneMatch": "*"}

    def put_value(index):
        try:
            response = s3.put_object(**target, Body=bytes([index]), **condition)
        except ClientError as error:
            response = error.response
        return response["ResponseMetadata"]["HTTPStatusCode"]

    with ThreadPoolExecutor(10) as executor:
        statuses = list(executor.map(put_value, range(10)))
    assert sorted(statuses) == [200] + [412] * 9
    assert read_object(s3, target) == bytes([statuses.index(200)])


def test_conditional_reads(s3, target):
    s3.put_object(**target, Body=b"data")
    head = s3.head_object(**target)
    earlier = head["LastModified"] - datetime.timedelta(seconds=1)
    assert read_object(s3, target, IfModifiedSince=earlier, IfUnmodifiedSince=head["LastModified"]) == b"data"
    for options, status, code in [
        ({"IfNoneMatch": head["ETag"]}, 304, "304"),
        ({"IfModifiedSince": head["LastModified"]}, 304, "304"),
        ({"IfMatch": '"0"'}, 412, "PreconditionFailed"),
        ({"IfUnmodifiedSince": earlier}, 412, "PreconditionFailed"),
        ({"VersionId": "1"}, 501, "NotImplemented"),
        ({"PartNumber": 2}, 501, "NotImplemented"),
    ]:
        with expect_error(status, code):
            s3.get_object(**target, **options)


def test_deletion(s3, bucket):
    for key in "abcd":
        s3.put_object(Bucket=bucket, Key=key)
    for key in ["a", "absent"]:
        assert s3.delete_object(Bucket=bucket, Key=key)["ResponseMetadata"]["HTTPStatusCode"] == 204
        with expect_error(404, "NoSuchKey"):
            s3.get_object(Bucket=bucket, Key=key)
    objects = [{"Key": key} for key in ["a", "b", " c "]] + [{"Key": "d", "ETag": '"0"'}]
    result = s3.delete_objects(Bucket=bucket, Delete={"Objects": objects})
    assert [item["Key"] for item in result["Deleted"]] == ["a", "b", " c "]
    assert [(item["Key"], item["Code"]) for item in result["Errors"]] == [("d", "PreconditionFailed")]
    assert list_keys(s3, bucket) == ["c", "d"]


def test_unusual_keys_survive_every_operation(s3, bucket):
    keys = sorted(["/a", "a//b", "a/../b", "d/", " a+b %2F?#=", "<&>\"'", "a\r\n\tb", "数据/é😀", "k" * 1024])
    for key in keys:
        source = {"Bucket": bucket, "Key": key}
        s3.put_object(**source, Body=key.encode())
        s3.copy_object(**source, CopySource=source, MetadataDirective="REPLACE")
        assert read_object(s3, source) == key.encode()
    assert list_keys(s3, bucket, PaginationConfig={"PageSize": 2}) == keys
    result = s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key} for key in keys]})
    assert [item["Key"] for item in result["Deleted"]] == keys
    assert list_keys(s3, bucket) == []


def test_copy_onto_itself_stores_no_chunk_again(pool, s3, bucket, target):
    value = os.urandom(2 * MIB + 1)
    etag = s3.put_object(**target, Body=value)["ETag"]
    result = s3.copy_object(**target, CopySource=target, MetadataDirective="REPLACE", Metadata={"mtime": "1"})
    head = s3.head_object(**target)
    assert result["CopyObjectResult"]["ETag"] == head["ETag"] == etag
    assert head["Metadata"] == {"mtime": "1"}
    assert read_object(s3, target) == value
    assert sum(f"/{bucket}/" in row["key"] for row in pool.read_rows("ls", "lab-00:_chunks/")) == 3
