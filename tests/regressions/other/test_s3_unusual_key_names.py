"""`sync` saves a key that is not UTF-8 and one that is not valid in XML. S3 must serve each key that it lists."""

import os
import socket
import subprocess
import urllib.error
import urllib.request
from xml.etree import ElementTree

from botocore.auth import S3SigV4Auth, S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until

CREDENTIALS = Credentials("analysis", "0123456789abcdef0123456789abcdef")


def send_request(path, method="GET", signer=None, signed_path=None):
    signed_path = signed_path or path
    request = AWSRequest(method, "http://127.0.0.1:9000" + signed_path)
    (signer or S3SigV4Auth(CREDENTIALS, "s3", "us-east-1")).add_auth(request)
    url = request.url.replace(signed_path, path)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        response = opener.open(urllib.request.Request(url, headers=dict(request.headers), method=method), timeout=20)
    except urllib.error.HTTPError as error:
        response = error
    return response.status, response.read()


def check_key_names(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data")
        (pool.root / "source").mkdir()
        for name in [b"plain"] if is_control else [b"plain", b"caf\xe9", b"bell\x07"]:
            (pool.root / "source" / os.fsdecode(name)).write_text("value")
        pool.run_checked("sync", pool.root / "source", "lab-00:data/")
        environment = dict(
            os.environ, JESPER_S3_ACCESS_KEY=CREDENTIALS.access_key, JESPER_S3_SECRET_KEY=CREDENTIALS.secret_key
        )
        pool.clients.append(
            subprocess.Popen(
                [pool.binary, "--config", pool.directory / "lab-00" / "client.toml", "s3", "serve"],
                env=environment,
                stderr=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
            )
        )
        require(
            wait_until(lambda: socket.socket().connect_ex(("127.0.0.1", 9000)) == 0, 10), "the gateway did not start"
        )
        print("without encoding-type:", send_request("/data?list-type=2"))
        listing = ElementTree.fromstring(send_request("/data?encoding-type=url&list-type=2")[1])
        responses = {key.text: send_request("/data/" + key.text) for key in listing.findall(".//{*}Key")}
        print(responses)
        statuses = {name: status for name, (status, _) in responses.items()}
        if set(statuses.values()) != {200}:
            return f"expected status 200 for each request, got {statuses}"
        if not is_control:
            check_binary_key("/data/caf%E9")


def check_binary_key(path):
    presigner = S3SigV4QueryAuth(CREDENTIALS, "s3", "us-east-1")
    for signer in (None, presigner):
        assert send_request(path + "?response-content-type=a%2Fb", signer=signer) == (200, b"value")
        assert send_request(path, "HEAD", signer)[0] == 200
        assert send_request("/data/caf%E8", signer=signer)[0] == 404
        for signed_path in ("/data/caf%E8", "/data/binary-key"):
            assert send_request(path, signer=signer, signed_path=signed_path)[0] == 400
    for keys in (("other", CREDENTIALS.secret_key), (CREDENTIALS.access_key, "other")):
        assert send_request(path, signer=S3SigV4Auth(Credentials(*keys), "s3", "us-east-1"))[0] in (400, 403)
    assert send_request(path, "PUT")[0] == 400
    assert send_request(path, "DELETE")[0] == 204
    assert send_request(path)[0] == 404


def test_s3_unusual_key_names(is_control):
    violation = check_key_names(is_control)
    assert not violation, violation
