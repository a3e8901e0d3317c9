"""S3 clients send half of a request's body and keep their connections open. With --control they send all of it."""

import socket

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from regressions.harness.pool import Pool
from regressions.harness.s3 import ACCESS_KEY, SECRET_KEY, Gateway

BODY = b"<Delete><Object><Key>absent</Key></Object></Delete>"
# s3s reports every failed read of an XML body as an internal error, which clients retry.
TIMEOUT_STATUSES = {("PUT", "/data/key"): 400, ("POST", "/data?delete"): 500}


def send_request(gateway, method, path, byte_count):
    request = AWSRequest(method, gateway.endpoint.rstrip("/") + path, {"Content-Length": str(len(BODY))}, BODY)
    S3SigV4Auth(Credentials(ACCESS_KEY, SECRET_KEY), "s3", "us-east-1").add_auth(request)
    headers = "".join(f"{name}: {value}\r\n" for name, value in request.headers.items())
    connection = socket.create_connection(("127.0.0.1", gateway.port), timeout=110)
    head = f"{method} {path} HTTP/1.1\r\nHost: 127.0.0.1:{gateway.port}\r\n{headers}\r\n"
    connection.sendall(head.encode() + BODY[:byte_count])
    return connection


def test_stalled_s3_request_body(is_control):
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data")
        gateway = Gateway(pool)
        byte_count = len(BODY) if is_control else len(BODY) // 2
        connections = {request: send_request(gateway, *request, byte_count) for request in TIMEOUT_STATUSES}
        for request, connection in connections.items():
            print(f"waiting for the gateway to close the connection of {request}")
            response = connection.makefile("rb").read()
            expected_status = 200 if is_control else TIMEOUT_STATUSES[request]
            assert response.startswith(b"HTTP/1.1 %d" % expected_status), f"{request}: {response}"
