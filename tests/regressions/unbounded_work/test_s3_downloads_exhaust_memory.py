"""200 clients download one object of 40 MiB at 200 kB/s each for 20 s. The gateway must stay under 1 GiB of memory.

With `--control` there are 10 clients.
"""

import http.client
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.harness.memory import get_memory_mib
from regressions.harness.pool import Pool
from regressions.harness.s3 import Gateway

MEMORY_LIMIT_MIB = 1024


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="the gateway's downloads have no total memory limit", strict=False)
def test_s3_downloads_exhaust_memory(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1") as pool:
        pool.start_all()
        gateway, client_count = Gateway(pool), 10 if is_control else 200
        s3 = gateway.create_client()
        s3.create_bucket(Bucket="raw")
        s3.put_object(Bucket="raw", Key="reference", Body=os.urandom(40 << 20))
        url = s3.generate_presigned_url("get_object", Params={"Bucket": "raw", "Key": "reference"})

        def download_prefix(_):
            connection = http.client.HTTPConnection("127.0.0.1", gateway.port, timeout=120)
            connection.request("GET", url.removeprefix(gateway.endpoint.rstrip("/")))
            response = connection.getresponse()
            for _ in range(40):
                response.read(100_000)
                time.sleep(0.5)
            connection.close()
            return response.status

        with ThreadPoolExecutor(client_count) as executor:
            statuses = set(executor.map(download_prefix, range(client_count)))
        peak_mib = get_memory_mib(gateway.process, "VmHWM")
        print(f"{client_count} clients got the statuses {statuses}; the gateway's peak RSS is {peak_mib} MiB")
        assert peak_mib <= MEMORY_LIMIT_MIB, (
            f"expected a peak RSS of at most {MEMORY_LIMIT_MIB} MiB; got {peak_mib} MiB"
        )
