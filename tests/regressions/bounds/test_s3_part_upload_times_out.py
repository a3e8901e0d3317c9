"""pyarrow, which gives up after 3 s without a byte, writes 16 MiB through the gateway over a lab uplink of 10 Mbit/s.

The control has 500 Mbit/s.
"""

import os
import subprocess

from pyarrow import fs

from regressions.harness.network_faults import limit_lab_bandwidth
from regressions.harness.pool import Pool
from regressions.harness.s3 import ACCESS_KEY, SECRET_KEY, Gateway


def test_s3_part_upload_times_out(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", timeout="60s") as pool:
        limit_lab_bandwidth(pool, "lab-00", 500 if is_control else 10)
        # A larger segment would not fit in the uplink's queue.
        subprocess.run(["ip", "link", "set", "lo", "gso_max_size", "3000"], check=True)
        pool.start_all()
        pool.run_checked("namespace", "create", "data")
        pool.save_value("lab-00:data/first", "1")
        gateway, value = Gateway(pool), os.urandom(16 << 20)
        credentials = {"access_key": ACCESS_KEY, "secret_key": SECRET_KEY, "region": "us-east-1"}
        no_retries = fs.AwsStandardS3RetryStrategy(max_attempts=1)
        file_system = fs.S3FileSystem(endpoint_override=gateway.endpoint, retry_strategy=no_retries, **credentials)
        try:
            with file_system.open_output_stream("data/table") as stream:
                for offset in range(0, len(value), 1 << 20):
                    stream.write(value[offset : offset + (1 << 20)])
        except OSError as error:
            raise AssertionError("expected a saved object") from error
        assert gateway.create_client().get_object(Bucket="data", Key="table")["Body"].read() == value
