"""A copy of an object onto itself must never undo a concurrent write.

boto3's `copy` changes the metadata of a 9 MiB object, and a put is confirmed just before the copy's last request.
`--control` uses 1 MiB, which boto3 copies with one CopyObject.
"""

import os

from boto3.s3.transfer import TransferConfig
from botocore.exceptions import ClientError

from regressions.harness.pool import Pool
from regressions.harness.s3 import Gateway
from regressions.harness.support import MIB


def check_copy(pool, is_control):
    gateway, target = Gateway(pool), {"Bucket": "raw", "Key": "scan"}
    s3, copying_s3 = gateway.create_client(), gateway.create_client()
    s3.create_bucket(Bucket="raw")
    s3.put_object(**target, Body=os.urandom(MIB if is_control else 9 * MIB))

    def put_new_value(**_):
        s3.put_object(**target, Body=b"new")

    for operation in ["CopyObject", "CompleteMultipartUpload"]:
        copying_s3.meta.events.register(f"before-send.s3.{operation}", put_new_value)
    try:
        copying_s3.copy(
            target,
            **target,
            ExtraArgs={"Metadata": {"checked": "yes"}, "MetadataDirective": "REPLACE"},
            Config=TransferConfig(preferred_transfer_client="classic"),
        )
    except ClientError:
        pass
    value = s3.get_object(**target)["Body"].read()
    return [] if value == b"new" else [f"expected the confirmed value b'new'; got the {len(value)} older bytes"]


def test_managed_self_copy_undoes_put(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_copy(pool, is_control)
    assert not violation, violation
