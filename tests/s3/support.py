"""Runs pools and gateways, and asserts on S3 errors."""

import contextlib
import http.client
import json
import os
import subprocess
from urllib.parse import urlsplit

import boto3
import pytest
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials
from botocore.exceptions import ClientError
from pool_seeds import build_seed_options

ACCESS_KEY = "test-access-key"
SECRET_KEY = "test-secret-key"
BINARY = os.environ["JESPER_BINARY"]
MIB = 1 << 20


class Pool:
    def __init__(self, name, directory, *options):
        self.directory = directory
        self.options = [*options, *build_seed_options(f"s3/{name}")]

    def __enter__(self):
        self.run_command("dev", "up", "--dir", self.directory, "--nodes-per-lab=1", "--detach", *self.options)
        return self

    def __exit__(self, *exception):
        self.run_command("dev", "down", "--dir", self.directory)

    def build_command(self, lab, *arguments):
        return [BINARY, "--config", self.directory / lab / "client.toml", *arguments]

    def run_command(self, *arguments, lab="lab-00", stdin=b""):
        return subprocess.check_output(self.build_command(lab, *arguments), input=stdin, timeout=120)

    def read_rows(self, *arguments):
        return [json.loads(line) for line in self.run_command("--json", *arguments).splitlines()]

    @contextlib.contextmanager
    def start_gateway(self, *options):
        command = self.build_command("lab-00", "--json", "s3", "serve", "--listen=127.0.0.1:0", *options)
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                yield Gateway(json.loads(process.stdout.readline())["endpoint"])
            finally:
                process.terminate()
        assert process.returncode == 0


class Gateway:
    def __init__(self, endpoint):
        self.endpoint = endpoint

    def create_client(self, **config):
        return boto3.client("s3", endpoint_url=self.endpoint, config=Config(**config))

    def run_rclone(self, *arguments):
        """Runs rclone with the remote `jesper:`. Returns its stdout and its log."""
        remote = {
            "TYPE": "s3",
            "PROVIDER": "Other",
            "ENDPOINT": self.endpoint,
            "ACCESS_KEY_ID": ACCESS_KEY,
            "SECRET_ACCESS_KEY": SECRET_KEY,
        }
        environment = os.environ | {f"RCLONE_CONFIG_JESPER_{name}": value for name, value in remote.items()}
        command = ["rclone", "--config=", *arguments]
        result = subprocess.run(
            command, env=environment, capture_output=True, text=True, timeout=300, check=False
        )
        print(result.stderr)
        result.check_returncode()
        return result.stdout, result.stderr


@contextlib.contextmanager
def expect_error(status, code):
    with pytest.raises(ClientError) as raised:
        yield
    response = raised.value.response
    assert (response["ResponseMetadata"]["HTTPStatusCode"], response["Error"]["Code"]) == (status, code), (
        response
    )


def read_object(s3, target, **options):
    return s3.get_object(**target, **options)["Body"].read()


def list_keys(s3, bucket, **options):
    pages = s3.get_paginator("list_objects_v2").paginate(Bucket=bucket, **options)
    return [item["Key"] for page in pages for item in page.get("Contents", [])]


def sign_headers(method, url, payload_hash="UNSIGNED-PAYLOAD", headers=None, keys=(ACCESS_KEY, SECRET_KEY)):
    request = AWSRequest(method, url, headers={"X-Amz-Content-SHA256": payload_hash} | (headers or {}))
    SigV4Auth(Credentials(*keys), "s3", "us-east-1").add_auth(request)
    return dict(request.headers)


def send_request(method, url, headers, body=b""):
    address = urlsplit(url)
    connection = http.client.HTTPConnection(address.netloc, timeout=60)
    connection.request(method, address._replace(scheme="", netloc="").geturl(), body, headers)
    response = connection.getresponse()
    return response.status, response.read()
