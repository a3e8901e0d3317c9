"""Measures put, get and sync through a rate-limited link with an MTU of 1,500 bytes. It needs root and `ip`.

The pool and the client run in two new network namespaces. `link_share` is the file bytes per second over the link's
rate, and `wire_ratio` is the bytes sent in the direction of the transfer, with all headers, over the file bytes.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

from emulated_link import CLIENT_NAMESPACE, POOL_ADDRESS, POOL_NAMESPACE, Link, create_link
from network_namespaces import run_in_namespace

MIB = 1 << 20


def read_files(directory: str) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in Path(directory).iterdir()}


def measure_files(link: Link, file_count: int, file_bytes: int) -> None:
    for directory in ["source", "copy"]:
        shutil.rmtree(directory, ignore_errors=True)
        Path(directory).mkdir()
    for index in range(file_count):
        Path(f"source/{index}").write_bytes(os.urandom(file_bytes))
    address, byte_count = f"lab-00:data/{time.time_ns()}", file_count * file_bytes
    upload, download = f"sync source {address}", f"sync {address} copy"
    if file_count == 1:
        upload, download = f"put source/0 {address}", f"get {address} -o copy/0"
    for direction, sender, command in [("upload", CLIENT_NAMESPACE, upload), ("download", POOL_NAMESPACE, download)]:
        initial_bytes, start = link.sent_bytes[sender], time.monotonic()
        result = run_in_namespace(CLIENT_NAMESPACE, f"./jesper --config pool/lab-00/client.toml {command}", check=False)
        seconds = time.monotonic() - start
        row = {
            "mbit_s": link.rate_mbit,
            "files": f"{file_count} x {file_bytes // 1024} KiB",
            "direction": direction,
            "exit_code": result.returncode,
            "seconds": round(seconds, 1),
            "link_share": None if result.returncode else round(byte_count * 8 / seconds / link.rate_mbit / 1e6, 3),
            "wire_ratio": round((link.sent_bytes[sender] - initial_bytes) / byte_count, 3),
        }
        print(json.dumps(row), flush=True)
        if result.returncode:
            return
    assert read_files("source") == read_files("copy"), "the downloaded files differ from the uploaded ones"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--mbit", type=int, nargs="+", default=[10, 50, 100])
    parser.add_argument("--files", nargs="+", default=["1x20", "1x100", "4x15"], metavar="COUNTxMIB")
    parser.add_argument("--round-trip-ms", type=int, default=30)
    parser.add_argument("--queue-ms", type=int, default=100)
    parser.add_argument("--congestion-control", default="cubic")
    parser.add_argument("--pool-options", default="", help="further options of `jesper dev up`")
    arguments = parser.parse_args()
    binary = arguments.binary.resolve()
    # The nodes are detached, so SIGTERM must unwind to the clean-up below.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    link = Link(arguments.mbit[0], arguments.round_trip_ms, arguments.queue_ms, arguments.congestion_control)
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory), create_link(link):
        shutil.copy(binary, "jesper")
        options = f"--hosts {POOL_ADDRESS} {arguments.pool_options}"
        run_in_namespace(POOL_NAMESPACE, f"./jesper dev up --dir pool --detach {options}")
        try:
            run_in_namespace(POOL_NAMESPACE, "./jesper --config pool/lab-00/client.toml namespace create data")
            for rate_mbit in arguments.mbit:
                link.rate_mbit = rate_mbit
                for file_count, file_mib in (files.split("x") for files in arguments.files):
                    measure_files(link, int(file_count), int(float(file_mib) * MIB))
        finally:
            run_in_namespace(POOL_NAMESPACE, "./jesper dev down --dir pool")


if __name__ == "__main__":
    main()
