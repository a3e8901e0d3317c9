"""A CopyObject onto itself of a value that `jesper put` saved must keep its chunks and its ETag, or be refused.

With `--control` the gateway saves the value.
"""

import os

import pytest
from botocore.exceptions import ClientError

from regressions.harness.pool import Pool
from regressions.harness.s3 import Gateway

VALUE_BYTES = 16 << 20


def get_total_bytes(pool):
    return sum(row["total_bytes"] for row in pool.query_json("du"))


@pytest.mark.xfail(reason="the gateway reuses only chunks that it wrote itself")
def test_self_copy_stores_value_again(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        gateway = Gateway(pool)
        s3 = gateway.create_client()
        path = pool.write_file("scan", os.urandom(VALUE_BYTES))
        if is_control:
            s3.put_object(Bucket="raw", Key="scan", Body=path.read_bytes())
        else:
            pool.run_checked("put", path, "lab-00:raw/scan")
        old_etag, old_bytes = s3.head_object(Bucket="raw", Key="scan")["ETag"], get_total_bytes(pool)
        try:
            s3.copy_object(
                Bucket="raw",
                Key="scan",
                CopySource="raw/scan",
                MetadataDirective="REPLACE",
                Metadata={"mtime": "1700000000"},
            )
        except ClientError as error:
            print(error)
        new_etag, added_bytes = s3.head_object(Bucket="raw", Key="scan")["ETag"], get_total_bytes(pool) - old_bytes
        assert (new_etag == old_etag) and (added_bytes <= VALUE_BYTES // 2), (
            f"expected ETag {old_etag} and no new chunks; got {new_etag} and {added_bytes} more bytes of quota"
        )
