"""DeleteObjects must delete exactly the requested keys, or refuse the request.

The requests have CDATA sections and a weak ETag. `--control` uses entities and a wrong strong ETag instead.
"""

import base64
import hashlib
import http.client

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from regressions.harness.pool import Pool
from regressions.harness.s3 import ACCESS_KEY, SECRET_KEY, Gateway


def check_deletes(pool, is_control):
    gateway, keys, failures = Gateway(pool), {"run", "run&"}, []
    s3 = gateway.create_client()
    s3.create_bucket(Bucket="raw")
    etag = hashlib.md5(b"12.5").hexdigest()
    cases = (
        [("<Key>run&amp;</Key>", {"run"}), (f'<Key>run</Key><ETag>"{etag[::-1]}"</ETag>', keys)]
        if is_control
        else [
            ("<Key><![CDATA[run&]]></Key>", {"run"}),
            (f'<Key>run</Key><ETag>W/"{etag}"</ETag>', keys),
            ("<Key>run<![CDATA[&]]></Key>", {"run"}),
        ]
    )
    for element, expected_keys in cases:
        for key in keys:
            s3.put_object(Bucket="raw", Key=key, Body=b"12.5")
        body = f"<Delete><Quiet>true</Quiet><Object>{element}</Object></Delete>".encode()
        headers = {"Content-MD5": base64.b64encode(hashlib.md5(body).digest()).decode()}
        request = AWSRequest("POST", f"http://127.0.0.1:{gateway.port}/raw?delete", headers=headers, data=body)
        S3SigV4Auth(Credentials(ACCESS_KEY, SECRET_KEY), "s3", "us-east-1").add_auth(request)
        connection = http.client.HTTPConnection("127.0.0.1", gateway.port, timeout=60)
        connection.request("POST", "/raw?delete", body, dict(request.headers))
        response = connection.getresponse()
        assert response.status in (200, 400, 501), response.status
        is_refused = response.status != 200 or b"<Error>" in response.read()
        actual_keys = {entry["Key"] for entry in s3.list_objects_v2(Bucket="raw").get("Contents", [])}
        if actual_keys != (keys if is_refused else expected_keys):
            failures.append(
                f"{element}: expected {sorted(expected_keys)} to remain; got {response.status} and {sorted(actual_keys)}"
            )
    return failures


def test_bulk_delete_misreads_xml(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_deletes(pool, is_control)
    assert not violation, violation
