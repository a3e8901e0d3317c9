"""Measures puts alone and beside gets that miss the page cache, on a running development pool.

Run `load` once. `measure` first evicts this machine's nodes' segments; on the pool's other machines, run `evict`.
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Operation = dict[str, Any]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("action", choices=["load", "evict", "measure"])
    parser.add_argument("binary", type=Path, help="the path of jesper, with jesper-bench beside it")
    parser.add_argument("directory", type=Path, help="of the pool")
    parser.add_argument("--records", type=int, default=200_000, help="all owned by the first lab")
    parser.add_argument("--value-size", type=int, default=2048, help="in bytes")
    parser.add_argument("--get-rate", type=int, default=1750, help="per second, over all replicas")
    parser.add_argument("--put-rate", type=int, default=20, help="per second")
    parser.add_argument("--overwrite", action="store_true", help="put to loaded keys instead of new ones")
    parser.add_argument("--seconds", type=int, default=15, help="of each of the two phases")
    options = parser.parse_args()
    if options.action == "load":
        puts = (create_put(0, f"cold/{index:010}", options.value_size) for index in range(options.records))
        print_report("load", replay_trace(options, puts, "--concurrency=1024"))
        return
    evict_segments(options)
    if options.action == "measure":
        for name, get_rate in [("alone", 0), ("with gets", options.get_rate)]:
            print_report(name, replay_trace(options, generate_operations(options, get_rate)))


def evict_segments(options: argparse.Namespace) -> None:
    status = subprocess.check_output([options.binary, "--json", "dev", "status", "--dir", options.directory])
    for node in map(json.loads, status.splitlines()):
        for path in Path(node["data_directory"]).glob("0*"):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def generate_operations(options: argparse.Namespace, get_rate: int) -> list[Operation]:
    def list_times(rate: int) -> list[int]:
        return [random.randrange(options.seconds * 10**6) for _ in range(rate * options.seconds)]

    def select_key() -> str:
        return f"cold/{random.randrange(options.records):010}"

    puts = [
        create_put(at_us, select_key() if options.overwrite else f"new/{random.getrandbits(64)}", options.value_size)
        for at_us in list_times(options.put_rate)
    ]
    gets: list[Operation] = [
        {"at_us": at_us, "client": 1, "lab": 1, "op": "get", "owner": 0, "namespace": "bench", "key": select_key()}
        for at_us in list_times(get_rate)
    ]
    return sorted(puts + gets, key=lambda operation: operation["at_us"])


def create_put(at_us: int, key: str, size: int) -> Operation:
    return {"at_us": at_us, "op": "put", "namespace": "bench", "key": key, "size": size, "seed": random.getrandbits(48)}


def replay_trace(options: argparse.Namespace, operations: Iterable[Operation], *arguments: str) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as directory:
        trace_path, report_path = Path(directory, "trace"), Path(directory, "report")
        with trace_path.open("w") as trace:
            trace.writelines(json.dumps(operation) + "\n" for operation in operations)
        command = [options.binary.with_name("jesper-bench"), "replay", trace_path, "--dir", options.directory]
        subprocess.check_output([*command, "--partial", "--report", report_path, *arguments])
        return dict(json.loads(report_path.read_text()))


def print_report(phase: str, report: dict[str, Any]) -> None:
    for name, distribution in report["operations"].items():
        rate = distribution["counts"].get("ok", 0) / report["duration_seconds"]
        latencies = f"p50 {distribution['p50_us'] / 1000:.1f} ms, p99 {distribution['p99_us'] / 1000:.1f} ms"
        print(f"{phase}: {name} {rate:.0f}/s, {latencies}, {distribution['counts']}")
    nodes = report["nodes"]
    print(f"{phase}: local nodes used {nodes['cpu_seconds']:.1f} CPU s and read {nodes['disk_read_bytes'] >> 20} MiB")


if __name__ == "__main__":
    main()
