"""Prints the MB/s of large files through the native client, the S3 gateway and a server that does no work.

All clients have their default settings. `get` writes a file, which is compared with the input. `stream` reads the same
object again and discards it.
$TMPDIR needs room for about 15 times the input.
"""

import argparse
import functools
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import Executor, ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import boto3

from null_server import start_null_server
from pool import ACCESS_KEY, SECRET_KEY, Command, Pool, start_pool, write_random_file

# "boto3" is upload_file and download_file, which use parts and ranges. "botocore" is put_object and get_object.
S3_CLIENTS = ["curl", "rclone", "boto3", "botocore"]
OPERATIONS = ["put", "get", "stream"]
CURL: Command = [
    *("curl", "-sSf", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY}:{SECRET_KEY}"),
    *("-H", "x-amz-content-sha256:UNSIGNED-PAYLOAD"),
]
RCLONE: Command = ["rclone", "--config="]


@dataclass(frozen=True)
class Case:
    client: str
    pool: Pool
    endpoint: str = ""

    def transfer_file(self, operation: str, prefix: str, path: Path) -> tuple[float, float]:
        """Returns the start and end time. Only boto3, which is a library, is timed without its start-up."""
        key = f"{prefix}/{path.name}"
        s3 = create_boto3_client(self.endpoint) if self.client.startswith("boto") else None
        start_time = time.monotonic()
        if s3:
            self.call_library(s3, operation, key, Path(os.devnull) if operation == "stream" else path)
        else:
            subprocess.run(self.build_commands(key, path)[operation], stdout=subprocess.DEVNULL, check=True)
        return start_time, time.monotonic()

    def call_library(self, s3: Any, operation: str, key: str, path: Path) -> None:
        if self.client == "boto3" and operation == "put":
            s3.upload_file(path, "data", key)
        elif self.client == "boto3":
            s3.download_file("data", key, path)
        elif operation == "put":
            with path.open("rb") as source:
                s3.put_object(Bucket="data", Key=key, Body=source)
        else:
            with path.open("wb") as destination:
                destination.writelines(s3.get_object(Bucket="data", Key=key)["Body"].iter_chunks(1 << 20))

    def build_commands(self, key: str, path: Path) -> dict[str, Command]:
        if self.client == "curl":
            url = f"{self.endpoint}/data/{key}"
            return {"put": [*CURL, "-T", path, url], "get": [*CURL, "-o", path, url], "stream": [*CURL, url]}
        if self.client == "rclone":
            remote = f":s3,provider=Other,env_auth,endpoint='{self.endpoint}':data/{key}"
            return {
                "put": [*RCLONE, "copyto", path, remote],
                "get": [*RCLONE, "copyto", remote, path],
                "stream": [*RCLONE, "cat", remote],
            }
        jesper, address = self.pool.build_command(), f"lab-00:data/{key}"
        return {
            "put": [*jesper, "put", path, address],
            "get": [*jesper, "get", address, "-o", path],
            "stream": [*jesper, "get", address],
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="a release build of jesper")
    parser.add_argument("--mib", type=int, default=1024, help="the size of each file (default: %(default)s)")
    parser.add_argument("--files", type=int, default=1, help="concurrent files (default: %(default)s)")
    parser.add_argument("--runs", type=int, default=3, help="alternating runs of each case (default: %(default)s)")
    parser.add_argument("--clients", nargs="*", choices=S3_CLIENTS, default=S3_CLIENTS)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        isolate_environment(directory)
        inputs = [directory / f"file-{index}" for index in range(arguments.files)]
        for path in inputs:
            write_random_file(path, arguments.mib)
        with (
            start_pool(arguments.binary, directory / "pool") as pool,
            pool.start_gateway() as gateway,
            start_null_server(directory) as null_server,
            ProcessPoolExecutor(len(inputs), multiprocessing.get_context("spawn")) as executor,
        ):
            native = Case("jesper", pool)
            pairs = [(Case(client, pool, gateway), Case(client, pool, null_server)) for client in arguments.clients]
            rates: dict[tuple[str, Case], list[float]] = defaultdict(list)
            for index, case in enumerate([native, *(case for pair in pairs for case in pair)] * arguments.runs):
                for operation, rate in measure_case(executor, case, f"run-{index}", inputs).items():
                    rates[operation, case].append(rate)
                    print(f"{operation} {case.client} {case.endpoint}: {rate:.0f} MB/s", file=sys.stderr)
                if case.endpoint != null_server:
                    pool.run_command("rm", "-r", "--purge", f"lab-00:data/run-{index}")
    print_rates(rates, native, pairs)


def print_rates(rates: dict[tuple[str, Case], list[float]], native: Case, pairs: list[tuple[Case, Case]]) -> None:
    for operation in OPERATIONS:
        print(f"{operation} jesper  {format_rates(rates[operation, native])}")
        for case, null_case in pairs:
            rate, limit = rates[operation, case], rates[operation, null_case]
            print(
                f"{operation} {case.client:7} {format_rates(rate)}, {format_ratio(rate, rates[operation, native])} of "
                f"jesper, {format_ratio(rate, limit)} of the client's limit of {format_rates(limit)}"
            )


def measure_case(executor: Executor, case: Case, prefix: str, inputs: list[Path]) -> dict[str, float]:
    """Uploads and downloads `inputs` concurrently. Returns the MB/s of each operation."""
    rates, byte_count = {}, sum(path.stat().st_size for path in inputs)
    with tempfile.TemporaryDirectory() as output_directory:
        outputs = [Path(output_directory, path.name) for path in inputs]
        for operation, paths in zip(OPERATIONS, [inputs, outputs, outputs]):
            start_times, end_times = zip(*executor.map(functools.partial(case.transfer_file, operation, prefix), paths))
            rates[operation] = byte_count / (max(end_times) - min(start_times)) / 1e6
        for input_path, output_path in zip(inputs, outputs):
            subprocess.run(["cmp", input_path, output_path], check=True)
    return rates


def isolate_environment(home_directory: Path) -> None:
    """Hides the user's AWS, curl, rclone and proxy settings, so that requests reach only the local servers."""
    for name in list(os.environ):
        if name.startswith(("AWS_", "CURL_", "RCLONE_", "XDG_")) or name.lower().endswith("_proxy"):
            del os.environ[name]
    os.environ.update(AWS_ACCESS_KEY_ID=ACCESS_KEY, AWS_SECRET_ACCESS_KEY=SECRET_KEY)
    os.environ.update(AWS_EC2_METADATA_DISABLED="true", HOME=str(home_directory))


@functools.cache
def create_boto3_client(endpoint: str) -> Any:
    return boto3.client("s3", endpoint_url=endpoint)


def format_rates(rates: list[float]) -> str:
    return f"{statistics.median(rates):.0f} MB/s ({min(rates):.0f}-{max(rates):.0f})"


def format_ratio(rates: list[float], reference_rates: list[float]) -> str:
    return f"{statistics.median(rates) / statistics.median(reference_rates):.0%}"


if __name__ == "__main__":
    main()
