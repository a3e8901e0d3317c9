"""Compares puts and gets of 200 KB and 1 GiB through the S3 gateways of Jesper and SeaweedFS, with curl as the client.

Both run on this machine's disk under TMPDIR, which must support `chattr +S` (ext4, xfs) and have room for 12 large values.
Jesper confirms a put once three of its five copies are synced. SeaweedFS keeps `--copies` and waits for all. It does not
sync a replica on request, so its directories get the attribute that syncs every write. Its filer has one copy of the index.
"""

import argparse
import contextlib
import filecmp
import json
import os
import socket
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import boto3
from botocore.config import Config

from pool import ACCESS_KEY, SECRET_KEY, start_pool
from s3_throughput import CURL, isolate_environment

SMALL_BYTES, SMALL_COUNT, SMALL_CONCURRENCY = 200_000, 2000, 32
START_TIMEOUT_SECONDS = 120
# SeaweedFS adds this to each HTTP port for gRPC.
GRPC_PORT_OFFSET = 10_000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="a release build of jesper")
    parser.add_argument("--weed", default="weed", help="the SeaweedFS binary")
    parser.add_argument("--copies", type=int, default=3, help="of SeaweedFS (default: %(default)s)")
    parser.add_argument("--mib", type=int, default=1024, help="of the large value (default: %(default)s)")
    parser.add_argument("--runs", type=int, default=3, help="alternating, on new stores (default: %(default)s)")
    arguments = parser.parse_args()
    rates: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    with tempfile.TemporaryDirectory() as name:
        isolate_environment(Path(name))
        inputs = {
            "200 KB": create_files(Path(name, "small"), SMALL_COUNT, SMALL_BYTES),
            f"{arguments.mib} MiB": create_files(Path(name, "large"), 1, arguments.mib << 20),
        }
        for system, start_store in [("jesper", start_jesper), ("peer", start_seaweedfs)] * arguments.runs:
            with tempfile.TemporaryDirectory() as store, start_store(arguments, Path(store)) as endpoint:
                for size, paths in inputs.items():
                    for operation, rate in measure_transfers(endpoint, paths).items():
                        rates[f"{operation} {size}, MB/s"][system].append(round(rate))
    for case, systems in rates.items():
        ratio = statistics.median(systems["jesper"]) / statistics.median(systems["peer"])
        print(json.dumps({"case": case, **systems, "ratio": round(ratio, 2)}))


def create_files(directory: Path, file_count: int, byte_count: int) -> list[Path]:
    directory.mkdir()
    paths = [directory / f"{directory.name}-{index}" for index in range(file_count)]
    for path in paths:
        path.write_bytes(os.urandom(byte_count))
    os.sync()
    return paths


def measure_transfers(endpoint: str, paths: list[Path]) -> dict[str, float]:
    """Returns the MB/s of puts and of gets. The timed gets discard their bytes, and a second pass compares them."""

    config = Config(signature_version="s3v4")
    s3 = boto3.client("s3", endpoint_url=endpoint, region_name="us-east-1", config=config)

    def run_curl(option: str, local_paths: list[Path]) -> float:
        method = "put_object" if option == "upload-file" else "get_object"
        urls = [s3.generate_presigned_url(method, {"Bucket": "data", "Key": path.name}) for path in paths]
        lines = [f'{option} "{path}"\nurl "{url}"' for path, url in zip(local_paths, urls)]
        command = [
            "curl",
            "--no-progress-meter",
            "--fail-early",
            "-fZ",
            "--parallel-max",
            str(SMALL_CONCURRENCY),
            "-HExpect:",
            "-K-",
        ]
        start = time.monotonic()
        subprocess.run(command, input="\n".join(lines), text=True, stdout=subprocess.DEVNULL, check=True)
        return sum(path.stat().st_size for path in paths) / (time.monotonic() - start) / 1e6

    rates = {"put": run_curl("upload-file", paths), "get": run_curl("output", [Path(os.devnull)] * len(paths))}
    with tempfile.TemporaryDirectory() as directory:
        copies = [Path(directory, path.name) for path in paths]
        run_curl("output", copies)
        for path, copy in zip(paths, copies):
            assert filecmp.cmp(path, copy, shallow=False), f"the copy of {path.name} differs"
    return rates


@contextlib.contextmanager
def start_jesper(arguments: argparse.Namespace, directory: Path) -> Iterator[str]:
    with start_pool(arguments.binary, directory / "pool") as pool, pool.start_gateway() as endpoint:
        yield endpoint


@contextlib.contextmanager
def start_seaweedfs(arguments: argparse.Namespace, directory: Path) -> Iterator[str]:
    subprocess.run(["chattr", "+S", directory], check=True)
    master, filer, s3, *volumes = find_free_ports(3 + arguments.copies)
    credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
    identity = {"name": "benchmark", "credentials": credentials, "actions": ["Admin"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    replication, master_option = f"00{arguments.copies - 1}", f"-master=127.0.0.1:{master}"
    commands = [
        f"master -ip=127.0.0.1 -port={master} -mdir=. -peers=none -telemetry=false -defaultReplication={replication}",
        f"filer -ip=127.0.0.1 -port={filer} {master_option}",
        f"s3 -ip.bind=127.0.0.1 -port={s3} -port.iceberg=0 -filer=127.0.0.1:{filer} -config={directory}/s3.json",
        *(f"volume -ip=127.0.0.1 -port={port} {master_option} -dir=. -max=32" for port in volumes),
    ]
    with contextlib.ExitStack() as stack:
        for index, command in enumerate(commands):
            (directory / str(index)).mkdir()
            process = subprocess.Popen(
                [arguments.weed, *command.split()],
                cwd=directory / str(index),
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            stack.callback(stack.enter_context(process).kill)
        endpoint, deadline = f"http://127.0.0.1:{s3}", time.monotonic() + START_TIMEOUT_SECONDS
        # The first put creates the volumes.
        for request in (["-XPUT", f"{endpoint}/data"], ["-T", f"{directory}/s3.json", f"{endpoint}/data/first"]):
            while subprocess.run([*CURL, *request], capture_output=True, check=False).returncode:
                assert time.monotonic() < deadline, f"SeaweedFS has not started within {START_TIMEOUT_SECONDS} s"
                time.sleep(0.2)
        yield endpoint


def find_free_ports(port_count: int) -> list[int]:
    """Returns ports below the ephemeral range whose gRPC ports are free too."""
    ports = []
    for port in range(18_000, 22_000):
        with contextlib.suppress(OSError), socket.socket() as http, socket.socket() as grpc:
            http.bind(("127.0.0.1", port))
            grpc.bind(("127.0.0.1", port + GRPC_PORT_OFFSET))
            ports.append(port)
        if len(ports) == port_count:
            return ports
    raise RuntimeError(f"found only {len(ports)} of {port_count} free ports")


if __name__ == "__main__":
    main()
