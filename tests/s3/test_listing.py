"""Buckets and listings through boto3."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import expect_error, list_keys, read_object


def put_keys(s3, bucket, keys):
    with ThreadPoolExecutor(10) as executor:
        list(executor.map(lambda key: s3.put_object(Bucket=bucket, Key=key), keys))


def compute_listing(keys, prefix, delimiter, marker):
    def get_entry(key):
        index = key.find(delimiter, len(prefix)) if delimiter else -1
        return key if index < 0 else key[: index + len(delimiter)]

    return sorted({get_entry(key) for key in keys if key.startswith(prefix) and get_entry(key) > marker})


@pytest.mark.parametrize(
    ("operation", "marker_name"), [("list_objects", "Marker"), ("list_objects_v2", "StartAfter")]
)
def test_listings_match_the_model(s3, bucket, operation, marker_name):
    keys = ["".join(letters) for length in range(1, 6) for letters in itertools.product("a/0", repeat=length)]
    put_keys(s3, bucket, keys)
    cases = itertools.product(["", "a", "a/", "x"], ["", "/", "a0"], ["", "a/", "a/0"], [7, 1000])
    for prefix, delimiter, marker, page_size in cases:
        arguments = {"Prefix": prefix, "Delimiter": delimiter, marker_name: marker, "MaxKeys": page_size}
        entries = []
        for page in s3.get_paginator(operation).paginate(Bucket=bucket, **arguments):
            names = [item["Key"] for item in page.get("Contents", [])]
            names += [item["Prefix"] for item in page.get("CommonPrefixes", [])]
            assert len(names) == page.get("KeyCount", len(names)) <= page_size
            entries += sorted(names)
        assert entries == compute_listing(keys, prefix, delimiter, marker), arguments


def test_page_limits(s3, bucket):
    put_keys(s3, bucket, "ab")
    pages = [s3.list_objects_v2(Bucket=bucket, MaxKeys=limit) for limit in [0, 1, 2, 5000]]
    expected = [(0, 0, False), (1, 1, True), (2, 2, False), (1000, 2, False)]
    assert [(page["MaxKeys"], page["KeyCount"], page["IsTruncated"]) for page in pages] == expected
    for options in [{"MaxKeys": -1}, {"ContinuationToken": "?"}]:
        with expect_error(400, "InvalidArgument"):
            s3.list_objects_v2(Bucket=bucket, **options)


def test_bucket_life_cycle(s3, bucket, target):
    def list_buckets():
        pages = s3.get_paginator("list_buckets").paginate(PaginationConfig={"PageSize": 3})
        return [item["Name"] for page in pages for item in page["Buckets"]]

    s3.put_object(**target)
    s3.create_bucket(Bucket=bucket)
    assert list_buckets().count(bucket) == 1
    with expect_error(409, "BucketNotEmpty"):
        s3.delete_bucket(Bucket=bucket)
    s3.delete_object(**target)
    s3.delete_bucket(Bucket=bucket)
    assert bucket not in list_buckets()
    for operation in [s3.get_object, s3.put_object]:
        with expect_error(404, "NoSuchBucket"):
            operation(**target)
    for name in ["_chunks", "lab-00._receipts", "a.b."]:
        with expect_error(400, "InvalidBucketName"):
            list_keys(s3, name)


def test_only_shared_namespaces_of_other_labs_are_readable(pool, s3, target):
    for name, options in [("open", ["--shared"]), ("secret", [])]:
        pool.run_command("namespace", "create", name, *options, lab="lab-01")
        pool.run_command("put", "-", f"lab-01:{name}/key", stdin=b"data", lab="lab-01")
    shared = {"Bucket": "lab-01.open", "Key": "key"}
    assert list_keys(s3, "lab-01.open") == ["key"]
    s3.copy_object(**target, CopySource=shared)
    assert read_object(s3, shared) == read_object(s3, target) == b"data"

    # A write to another lab's bucket must not reach this lab's namespace of the same name.
    s3.create_bucket(Bucket="open")
    for operation in [s3.put_object, s3.delete_object, s3.create_multipart_upload]:
        with expect_error(403, "AccessDenied"):
            operation(**shared)
    with expect_error(403, "AccessDenied"):
        s3.delete_bucket(Bucket="lab-01.open")
    with expect_error(403, "AccessDenied"):
        list_keys(s3, "lab-01.secret")
    with expect_error(400, "InvalidArgument"):
        list_keys(s3, "unknown-lab.open")
