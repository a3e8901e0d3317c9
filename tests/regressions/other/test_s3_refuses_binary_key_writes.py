"""The S3 gateway must write and copy a key that is not UTF-8. `--control` uses one that is."""

from urllib.parse import unquote

import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from botocore.httpsession import URLLib3Session

from regressions.harness.pool import Pool
from regressions.harness.s3 import ACCESS_KEY, SECRET_KEY, Gateway


def send_put(url, **options):
    request = AWSRequest("PUT", url, **options)
    S3SigV4Auth(Credentials(ACCESS_KEY, SECRET_KEY), "s3", "us-east-1").add_auth(request)
    return URLLib3Session().send(request.prepare()).status_code


@pytest.mark.xfail(reason="s3s decodes paths and copy sources as UTF-8")
def test_s3_refuses_binary_key_writes(is_control):
    name = "caf%C3%A9" if is_control else "caf%E9"
    with Pool("--labs=6", "--nodes-per-lab=1", timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data")
        source_directory = pool.root / "source"
        source_directory.mkdir()
        (source_directory / unquote(name, errors="surrogateescape")).write_text("value")
        pool.run_checked("sync", source_directory, "lab-00:data/")
        bucket_url = Gateway(pool).endpoint.rstrip("/") + "/data"
        statuses = [
            send_put(f"{bucket_url}/copy", headers={"x-amz-copy-source": f"data/{name}"}),
            send_put(f"{bucket_url}/{name}", data=b"other"),
        ]
        assert statuses == [200, 200], f"expected a successful copy and put; got {statuses}"
