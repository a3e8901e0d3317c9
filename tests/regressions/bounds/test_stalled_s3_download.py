"""An S3 client stops reading a large object and keeps its connection open. With --control it reads the object."""

import os
import subprocess

from regressions.harness.pool import Pool
from regressions.harness.s3 import Gateway
from regressions.harness.support import require, wait_until


def count_connections(port):
    command = ["ss", "--no-header", "--tcp", "state", "established", f"sport = :{port}"]
    return len(subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines())


def test_stalled_s3_download(is_control):
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data")
        value = os.urandom(40_000_000)
        pool.run_checked("put", pool.write_file("value", value), "lab-00:data/value")
        gateway = Gateway(pool)
        body = gateway.create_client().get_object(Bucket="data", Key="value")["Body"]
        require(count_connections(gateway.port) == 1, "the download has no connection")
        if is_control:
            assert body.read() == value
        assert wait_until(lambda: count_connections(gateway.port) == 0, 150, 1), (
            "expected the gateway to close the connection after 60 s; it is open after 150 s"
        )
