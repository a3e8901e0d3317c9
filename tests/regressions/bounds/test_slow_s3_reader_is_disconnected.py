"""An S3 client reads 500 bytes every second for 80 s, and then the rest. The control reads 200 kB a second."""

import os
import time

import pytest
from botocore.exceptions import IncompleteReadError, ResponseStreamingError

from regressions.harness.pool import Pool
from regressions.harness.s3 import Gateway


@pytest.mark.xfail(reason="the gateway cannot tell a very slow reader from a stalled one")
def test_slow_s3_reader_is_disconnected(is_control):
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data")
        value = os.urandom(70_000_000)
        pool.run_checked("put", pool.write_file("value", value), "lab-00:data/value")
        body = Gateway(pool).create_client().get_object(Bucket="data", Key="value")["Body"]
        parts = []
        for _ in range(80):
            parts.append(body.read(200_000 if is_control else 500))
            time.sleep(1)
        try:
            parts.append(body.read())
        except (IncompleteReadError, ResponseStreamingError) as error:
            raise AssertionError("the gateway has closed the connection") from error
        assert b"".join(parts) == value
