"""Measures puts, gets and a repair of large values between labs that are 80 ms apart. It needs root and `ip`.

Each of six labs is one machine in the network of wide_area.py, and each client shares its lab's site and uplink.
Every step prints one line of JSON. `owner_bytes` is what the owner's node sends per byte of the files.
"""

import argparse
import contextlib
import filecmp
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from network_namespaces import DEVICE_NAME, create_namespace, run_in_namespace
from pool import write_random_file
from wide_area import HOST_PATTERN, kill_processes

LAB_COUNT = 6
REPAIR_TIMEOUT_SECONDS = 100
SMALL_PUT_OPTIONS = "uniform --owners 1 --rate 50 --value-size 1000 --reads-per-update 0 --tasks-per-update 0"


@dataclass(frozen=True)
class Network:
    binaries: Path
    directory: Path
    source: Path
    # One per lab's node, and then one per lab's client.
    namespaces: list[str]

    def run_dev_command(self, lab: int, command: str) -> bytes:
        command_line = f"{self.binaries}/jesper --json dev {command} --dir {self.directory}/{lab}"
        return run_in_namespace(self.namespaces[lab], command_line).stdout

    def run_client(self, lab: int, command: str) -> None:
        config = f"{self.directory}/client/lab-{lab:02}/client.toml"
        run_in_namespace(self.namespaces[LAB_COUNT + lab], f"{self.binaries}/jesper --config {config} {command}")

    def count_bytes(self, lab: int, direction: str) -> int:
        path = f"/sys/class/net/{DEVICE_NAME}/statistics/{direction}_bytes"
        return int(run_in_namespace(self.namespaces[lab], f"cat {path}").stdout)


def main() -> None:
    arguments = parse_arguments()
    # SIGTERM must unwind, to stop the machines and delete their namespaces.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory() as directory_name, contextlib.ExitStack() as stack:
        namespaces = [f"jl{os.getpid()}-{index}" for index in range(2 * LAB_COUNT)]
        source = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.source_parent)))
        for index in range(arguments.file_count):
            write_random_file(source / str(index), arguments.mib)
        network = Network(arguments.binaries.resolve(), Path(directory_name), source, namespaces)
        start_network(arguments, network, stack)
        start_pool(arguments, network)
        byte_count = arguments.file_count * arguments.mib << 20
        for index, step in enumerate(arguments.steps):
            row = STEPS[step](network, arguments, index, byte_count)
            print(json.dumps({"step": step, **row}), flush=True)


def measure_put(network: Network, arguments: argparse.Namespace, index: int, byte_count: int) -> dict[str, float]:
    sent_bytes, start = network.count_bytes(0, "tx"), time.monotonic()
    with ThreadPoolExecutor() as executor:
        upload = "sync {0} lab-{1:02}:data/{2}".format
        labs = range(arguments.loading_labs)
        list(executor.map(lambda lab: network.run_client(lab, upload(network.source, lab, index)), labs))
    rate = round(byte_count / (time.monotonic() - start) / 1e6, 1)
    return {"mb_s": rate, "owner_bytes": round((network.count_bytes(0, "tx") - sent_bytes) / byte_count, 2)}


def measure_get(network: Network, arguments: argparse.Namespace, _: int, byte_count: int) -> dict[str, float]:
    initial_bytes = [network.count_bytes(lab, "tx") for lab in range(1, LAB_COUNT)]
    copy, start = network.directory / "copy", time.monotonic()
    network.run_client(0, f"sync lab-00:data/{arguments.steps.index('put')} {copy}")
    rate = round(byte_count / (time.monotonic() - start) / 1e6, 1)
    for path in network.source.iterdir():
        assert filecmp.cmp(path, copy / path.name, shallow=False), f"the copy of {path.name} differs"
    shutil.rmtree(copy)
    shares = [(network.count_bytes(lab, "tx") - initial) / byte_count for lab, initial in enumerate(initial_bytes, 1)]
    return {"mb_s": rate, "replica_bytes": round(sum(shares), 2), "busiest_replica_bytes": round(max(shares), 2)}


def measure_stream(network: Network, arguments: argparse.Namespace, _: int, _byte_count: int) -> dict[str, float]:
    """Reads one file, whose chunks the client verifies, and discards it."""
    start = time.monotonic()
    network.run_client(0, f"get lab-00:data/{arguments.steps.index('put')}/0 -o {os.devnull}")
    return {"mb_s": round((arguments.mib << 20) / (time.monotonic() - start) / 1e6, 1)}


def measure_small_puts(network: Network, arguments: argparse.Namespace, index: int, _: int) -> dict[str, float]:
    report = network.directory / "report.json"
    options = f"--dir {network.directory}/client --duration {arguments.small_put_seconds}s --report {report}"
    command = f"{network.binaries}/jesper-bench run {SMALL_PUT_OPTIONS} --namespace small{index} {options}"
    run_in_namespace(network.namespaces[LAB_COUNT], command)
    puts = json.loads(report.read_text())["operations"]["put"]
    refused_count = sum(puts["counts"].values()) - puts["counts"].get("ok", 0)
    return {"p50_ms": puts["p50_us"] // 1000, "p99_ms": puts["p99_us"] // 1000, "refused": refused_count}


def measure_mixed(network: Network, arguments: argparse.Namespace, index: int, byte_count: int) -> dict[str, float]:
    """Repeats the upload for as long as the small puts run, and returns the figures of the last one."""
    with ThreadPoolExecutor() as executor:
        small_puts = executor.submit(measure_small_puts, network, arguments, index, byte_count)
        uploads = [measure_put(network, arguments, 100 * index, byte_count)]
        while not small_puts.done():
            uploads.append(measure_put(network, arguments, 100 * index + len(uploads), byte_count))
        return small_puts.result() | uploads[-1]


def measure_repair(network: Network, _arguments: argparse.Namespace, _: int, byte_count: int) -> dict[str, float]:
    """Empties one replica's disk, and times the arrival of the middle 80% of one upload's bytes there."""
    node = json.loads(network.run_dev_command(1, "status").splitlines()[0])
    network.run_dev_command(1, "down")
    shutil.rmtree(node["data_directory"])
    initial_bytes, deadline = network.count_bytes(1, "rx"), time.monotonic() + REPAIR_TIMEOUT_SECONDS
    network.run_dev_command(1, "start")
    times = []
    for share in (0.1, 0.9):
        while network.count_bytes(1, "rx") - initial_bytes < share * byte_count:
            assert time.monotonic() < deadline, f"the repair took over {REPAIR_TIMEOUT_SECONDS} s"
            time.sleep(0.02)
        times.append(time.monotonic())
    return {"mb_s": round(0.8 * byte_count / (times[1] - times[0]) / 1e6, 1)}


STEPS = {
    "put": measure_put,
    "get": measure_get,
    "stream": measure_stream,
    "small": measure_small_puts,
    "mixed": measure_mixed,
    "repair": measure_repair,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, help="the directory of jesper and jesper-bench")
    parser.add_argument("steps", nargs="+", choices=STEPS, help="get, stream and repair need an earlier put")
    parser.add_argument("--mib", type=int, default=2048, help="per file; TMPDIR needs 8 times the files per put")
    parser.add_argument(
        "--source-parent", default="/var/tmp", help="not on tmpfs, whose files `sync` reads three times"
    )
    parser.add_argument("--file-count", type=int, default=1)
    parser.add_argument("--loading-labs", type=int, default=1, choices=range(1, LAB_COUNT + 1))
    parser.add_argument("--small-put-seconds", type=int, default=8)
    parser.add_argument("--round-trip-ms", type=float, default=80)
    parser.add_argument("--uplink-mbit", type=float, help="of each lab (default: unlimited)")
    parser.add_argument("--queue-ms", type=int, default=100, help="of each uplink (default: 100)")
    parser.add_argument("--mtu", type=int, default=60_000)
    parser.add_argument("--sysctl", action="append", default=[], metavar="NAME=VALUE", help="of each machine")
    parser.add_argument("--node-setting", action="append", default=[], metavar="LINE", help="of each node.toml")
    return parser.parse_args()


def start_network(arguments: argparse.Namespace, network: Network, stack: contextlib.ExitStack) -> None:
    descriptors, machines = [], []
    for index, namespace in enumerate(network.namespaces):
        address, lab = f"{HOST_PATTERN.format(index)}/16", index % LAB_COUNT
        descriptors.append(stack.enter_context(create_namespace(namespace, address, arguments.mtu)))
        stack.callback(kill_processes, namespace)
        os.set_blocking(descriptors[-1], False)
        machines.append({"descriptor": descriptors[-1], "site": lab, "uplink": lab if arguments.uplink_mbit else None})
        for setting in arguments.sysctl:
            subprocess.check_call(["ip", "netns", "exec", namespace, "sysctl", "-q", setting])
    uplink = {"rate_mbit": arguments.uplink_mbit, "queue_ms": arguments.queue_ms}
    description = {
        "machines": machines,
        "uplinks": [uplink] * LAB_COUNT if arguments.uplink_mbit else [],
        "site_round_trip_ms": arguments.round_trip_ms,
        "local_round_trip_ms": 0.5,
        "loss_share": 0,
    }
    (network.directory / "network.json").write_text(json.dumps(description))
    command = [f"{network.binaries}/jesper-bench", "relay", f"{network.directory}/network.json"]
    stack.callback(stack.enter_context(subprocess.Popen(command, pass_fds=descriptors)).kill)


def start_pool(arguments: argparse.Namespace, network: Network) -> None:
    hosts = [HOST_PATTERN.format(lab) for lab in range(LAB_COUNT)]
    layout = f"--seed large-values --labs {LAB_COUNT} --nodes-per-lab 1 --hosts {','.join(hosts)} --no-start"
    command = f"{network.binaries}/jesper dev up --dir {network.directory}/client {layout}"
    run_in_namespace(network.namespaces[LAB_COUNT], command)
    for lab, host in enumerate(hosts):
        network.run_dev_command(lab, f"up {layout} --local-host {host}")
        for path in (network.directory / str(lab)).glob("*/nodes/*/node.toml"):
            path.write_text("\n".join([*arguments.node_setting, path.read_text()]))
    with ThreadPoolExecutor(LAB_COUNT) as executor:
        list(executor.map(lambda lab: network.run_dev_command(lab, "start"), range(LAB_COUNT)))
        labs = range(arguments.loading_labs)
        list(executor.map(lambda lab: network.run_client(lab, "--timeout 60s namespace create data"), labs))


if __name__ == "__main__":
    main()
