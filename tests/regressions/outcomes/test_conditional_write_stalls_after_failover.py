"""A write must make progress while five replicas and a node of the owner are up.

The S3 gateway deletes an absent key just after the shard's writer has stopped responding. The lab's other node takes over
within 2 s. The control leaves the writer running.
"""

import datetime
import hashlib
import hmac
import http.client
import os
import signal
import subprocess
import time

from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

ADDRESS, ACCESS_KEY, SECRET_KEY = "127.0.0.1:9000", "analysis", "0123456789abcdef0123456789abcdef01234567"
TIMEOUT_SECONDS = 40


def send_request(method, path, body=b""):
    """Sends one request with a SigV4 signature, and returns its status and body."""
    timestamp = datetime.datetime.now(datetime.UTC).strftime("%Y%m%dT%H%M%SZ")
    headers = {"host": ADDRESS, "x-amz-content-sha256": hashlib.sha256(body).hexdigest(), "x-amz-date": timestamp}
    scope, names = f"{timestamp[:8]}/us-east-1/s3/aws4_request", ";".join(headers)
    request = "\n".join(
        [
            method,
            path,
            "",
            *(f"{name}:{value}" for name, value in headers.items()),
            "",
            names,
            headers["x-amz-content-sha256"],
        ]
    )
    signature = f"AWS4{SECRET_KEY}".encode()
    for part in [
        *scope.split("/"),
        f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}",
    ]:
        signature = hmac.digest(signature, part.encode(), "sha256")
    headers["authorization"] = (
        f"AWS4-HMAC-SHA256 Credential={ACCESS_KEY}/{scope}, SignedHeaders={names}, Signature={signature.hex()}"
    )
    connection = http.client.HTTPConnection(ADDRESS, timeout=2 * TIMEOUT_SECONDS)
    try:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        return response.status, response.read().decode()
    except ConnectionRefusedError:
        return 0, ""


def check_scenario(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--first-lab-nodes", "2") as pool:
        pool.start_all()
        pool.query_checked("namespace", "create", "data", "--shared")
        environment = dict(os.environ, JESPER_S3_ACCESS_KEY=ACCESS_KEY, JESPER_S3_SECRET_KEY=SECRET_KEY)
        pool.clients.append(
            subprocess.Popen(
                pool.build_command("s3", "serve", timeout=f"{TIMEOUT_SECONDS}s"),
                env=environment,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        )
        if not wait_until(lambda: send_request("PUT", "/data/present", b"value")[0] == 200, 30):
            raise RuntimeError("the gateway saved no object within 30 s")
        if not is_control:
            pool.processes[pool.query_checked("locate", "lab-00:data/absent")[0]["writer"]].send_signal(signal.SIGSTOP)
        start = time.monotonic()
        status, body = send_request("DELETE", "/data/absent")
        seconds = time.monotonic() - start
        if status == 204:
            print(f"the delete finished in {seconds:.1f} s")
            return 0
        if "version conflict" not in body:
            raise RuntimeError(f"the delete failed for another reason: {status} {body}")
        print(body)
        print(
            f"expected 204 after the failover; got {status} after {seconds:.0f} s, although the new writer answered every attempt"
        )
        return 1


def test_conditional_write_stalls_after_failover(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
