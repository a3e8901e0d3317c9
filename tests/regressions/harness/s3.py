"""S3 gateways of a pool, and their clients."""

import json
import os

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

ACCESS_KEY, SECRET_KEY = "example-access-key", "example-secret-key"


class Gateway:
    def __init__(self, pool, *options, port=0):
        environment = os.environ | {"JESPER_S3_ACCESS_KEY": ACCESS_KEY, "JESPER_S3_SECRET_KEY": SECRET_KEY}
        arguments = ["s3", "serve", f"--listen=127.0.0.1:{port}", *options]
        with open(pool.root / "gateway.log", "a") as log:
            self.process = pool.start_command(*arguments, is_json=True, stderr=log, env=environment)
        self.endpoint = json.loads(self.process.stdout.readline())["endpoint"]
        self.port = int(self.endpoint.rstrip("/").rpartition(":")[2])

    def create_client(self, attempt_count=1, **config):
        return create_s3_client(self.endpoint, attempt_count, **config)

    def kill(self):
        self.process.kill()
        self.process.wait()


def start_s3_client(pool, *options):
    """Returns a new gateway's process, and a client of it that does not retry."""
    gateway = Gateway(pool, *options)
    return gateway.process, gateway.create_client(max_pool_connections=64)


def create_s3_client(endpoint, attempt_count=1, **config):
    config = Config(
        retries={"total_max_attempts": attempt_count, "mode": "standard"},
        signature_version="s3v4",
        s3={"addressing_style": "path"},
        **config,
    )
    return boto3.session.Session().client(
        "s3",
        endpoint_url=endpoint,
        region_name="us-east-1",
        config=config,
        aws_access_key_id=ACCESS_KEY,
        aws_secret_access_key=SECRET_KEY,
    )


def call_s3(operation, **arguments):
    """Returns the HTTP status (0 without a response), the error code, and the response or the error message."""
    try:
        response = operation(**arguments)
        return response["ResponseMetadata"]["HTTPStatusCode"], "", response
    except ClientError as error:
        details = error.response["Error"]
        return error.response["ResponseMetadata"]["HTTPStatusCode"], details.get("Code"), details.get("Message")
    except BotoCoreError as error:
        return 0, type(error).__name__, str(error)
