"""Fixtures: a dev pool and gateways, run from the binary in $JESPER_BINARY."""

import os
import uuid

import pytest

from support import ACCESS_KEY, SECRET_KEY, Pool


@pytest.fixture(scope="session", autouse=True)
def environment(tmp_path_factory):
    """Hides the developer's AWS, rclone and proxy settings, so that requests reach only the gateway."""
    with pytest.MonkeyPatch.context() as patch:
        for name in list(os.environ):
            if name.startswith(("AWS_", "RCLONE_")) or name.lower().endswith("_proxy"):
                patch.delenv(name)
        patch.setenv("HOME", str(tmp_path_factory.mktemp("home")))
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        patch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY)
        patch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_KEY)
        patch.setenv("JESPER_S3_ACCESS_KEY", ACCESS_KEY)
        patch.setenv("JESPER_S3_SECRET_KEY", SECRET_KEY)
        yield


@pytest.fixture(scope="session")
def pool(tmp_path_factory):
    with Pool("shared", tmp_path_factory.mktemp("pool")) as pool:
        yield pool


@pytest.fixture(scope="session")
def gateway(pool):
    with pool.start_gateway() as gateway:
        yield gateway


@pytest.fixture(scope="session")
def s3(gateway):
    return gateway.create_client()


@pytest.fixture
def bucket(s3):
    name = f"bucket-{uuid.uuid4().hex}"
    s3.create_bucket(Bucket=name)
    return name


@pytest.fixture
def target(bucket):
    """The arguments that select one absent object."""
    return {"Bucket": bucket, "Key": "directory/key"}


@pytest.fixture
def url(gateway, target):
    return "{}/{Bucket}/{Key}".format(gateway.endpoint, **target)
