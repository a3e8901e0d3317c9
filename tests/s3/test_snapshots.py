"""A snapshot as a read-only bucket."""

import pytest
from botocore.exceptions import ClientError

from support import list_keys


@pytest.fixture
def snapshot_bucket(pool, s3, bucket):
    """Its keys `d/a` and `d/e/b` have been replaced and deleted since."""
    for key in ["d/a", "d/e/b"]:
        s3.put_object(Bucket=bucket, Key=key, Body=b"cited")
    pool.run_command("snapshot", "create", f"{bucket}.1", "--namespace", bucket)
    s3.put_object(Bucket=bucket, Key="d/a", Body=b"corrected")
    s3.delete_object(Bucket=bucket, Key="d/e/b")
    return f"lab-00.{bucket}.{bucket}.1"


def get_status(call, **arguments):
    with pytest.raises(ClientError) as raised:
        call(**arguments)
    return raised.value.response["ResponseMetadata"]["HTTPStatusCode"]


def test_snapshot_is_read_and_never_written(s3, bucket, snapshot_bucket):
    assert list_keys(s3, snapshot_bucket) == ["d/a", "d/e/b"]
    page = s3.list_objects_v2(Bucket=snapshot_bucket, Prefix="d/", Delimiter="/")
    assert page["CommonPrefixes"] == [{"Prefix": "d/e/"}]
    assert s3.get_object(Bucket=snapshot_bucket, Key="d/a", Range="bytes=1-")["Body"].read() == b"ited"
    assert s3.head_object(Bucket=snapshot_bucket, Key="d/e/b")["ContentLength"] == 5
    assert get_status(s3.get_object, Bucket=snapshot_bucket, Key="missing") == 404
    assert get_status(s3.head_bucket, Bucket=snapshot_bucket + "0") == 404
    assert get_status(s3.head_bucket, Bucket=f"lab-00.other.{bucket}.1") == 404
    for call in [s3.put_object, s3.delete_object, s3.create_multipart_upload]:
        assert get_status(call, Bucket=snapshot_bucket, Key="d/a") == 403
    for call in [s3.create_bucket, s3.delete_bucket]:
        assert get_status(call, Bucket=snapshot_bucket) == 403
    assert s3.get_object(Bucket=bucket, Key="d/a")["Body"].read() == b"corrected"

    s3.copy_object(Bucket=bucket, Key="d/a", CopySource={"Bucket": snapshot_bucket, "Key": "d/a"})
    assert s3.get_object(Bucket=bucket, Key="d/a")["Body"].read() == b"cited"


def test_purged_value_is_not_absent_and_deleted_snapshot_is_gone(pool, s3, bucket, snapshot_bucket):
    pool.run_command("rm", "--purge", f"lab-00:{bucket}/d/a")
    assert get_status(s3.get_object, Bucket=snapshot_bucket, Key="d/a") == 403
    pool.run_command("snapshot", "delete", f"{bucket}.1")
    assert get_status(s3.get_object, Bucket=snapshot_bucket, Key="d/e/b") == 403
    assert get_status(s3.head_bucket, Bucket=snapshot_bucket) == 404


def test_rclone_copies_a_snapshot(gateway, bucket, snapshot_bucket, tmp_path):
    gateway.run_rclone("copy", f"jesper:{bucket}@{bucket}.1/d", tmp_path)
    assert [(tmp_path / name).read_text() for name in ["a", "e/b"]] == ["cited", "cited"]
