"""Runs a plan on emulated one-core machines in four sites, and prints its figures. It needs root, `ip` and `ss`.

Each machine is a network namespace that runs the unchanged binaries, through scripts/scale/run_machine.py.
"""

import argparse
import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from network_namespaces import DEVICE_NAME, create_namespace

SCALE_DIRECTORY = Path(__file__).resolve().parent.parent / "scripts/scale"
PLAN_DIRECTORY = Path(__file__).resolve().parent / "wide_area_plans"
SITE_COUNT = 4
# The relay takes the last byte for the machine's index. The range is reserved for benchmarks.
HOST_PATTERN = "198.18.1.{}"
MAX_MACHINE_COUNT = 256
RELAY_CORE_COUNT = 4
START_DELAY_SECONDS = 10
# This script performs the step `cut-site SECONDS`, and the machines only take a sample.
CUT_SITE_PATTERN = re.compile(r"(\d+) +cut-site +(\d+)")
POOL_LIMITS = {"split_byte_count": 2 * 10**9, "split_updates_per_second": 300, "repair_bytes_per_second": 20 * 10**6}
# The plan `growth` has no set-up, and the default size limits divided by 1,000.
GROWTH_LIMITS = POOL_LIMITS | {"split_record_count": 1000, "split_byte_count": 17_179_869}


def main() -> None:
    arguments = parse_arguments()
    # SIGTERM must unwind, to stop the machines and delete their namespaces.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.environ["PATH"] = f"{arguments.binaries.resolve()}:{os.environ['PATH']}"
    machine_count = arguments.servers + arguments.clients
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < machine_count + RELAY_CORE_COUNT:
        print(f"warning: {machine_count} machines and the relay share {len(cores)} cores", file=sys.stderr)
    with tempfile.TemporaryDirectory() as directory_name, contextlib.ExitStack() as stack:
        directory = Path(directory_name)
        output_directory = arguments.output or directory / "results"
        namespaces = [f"jw{os.getpid()}-{index}" for index in range(machine_count)]
        descriptors = [
            stack.enter_context(create_namespace(namespace, f"{HOST_PATTERN.format(index)}/16", arguments.mtu))
            for index, namespace in enumerate(namespaces)
        ]
        stack.enter_context(start_relay(arguments, directory, descriptors, cores[machine_count:] or cores))
        start_time = int(time.time()) + START_DELAY_SECONDS
        command = build_machine_command(arguments, directory, start_time)
        for match in CUT_SITE_PATTERN.finditer(arguments.plan.read_text()):
            cut_time = start_time + int(match[1])
            for action, due_time in [("add", cut_time), ("delete", cut_time + int(match[2]))]:
                timer = threading.Timer(due_time - time.time(), change_cut_routes, (arguments, namespaces, action))
                stack.callback(timer.cancel)
                timer.start()
        machines = []
        for index, namespace in enumerate(namespaces):
            prefix = ["ip", "netns", "exec", namespace, "taskset", "-c", str(cores[index % len(cores)])]
            options = [f"--index={index}", f"--dir={directory}/{index}", f"--output={output_directory}/{index}"]
            stack.callback(kill_processes, namespace)
            machines.append(subprocess.Popen([*prefix, *command, *options]))
        exit_codes = [machine.wait() for machine in machines]
        summary = [sys.executable, "-B", SCALE_DIRECTORY / "summarize.py", output_directory]
        subprocess.check_call([*summary, f"--interface={DEVICE_NAME}", *(["--brief"] * arguments.brief)])
        sys.exit(any(exit_codes))


def parse_arguments() -> argparse.Namespace:
    plan_names = sorted(path.stem for path in PLAN_DIRECTORY.glob("*.plan") if path.stem != "setup")
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, help="the directory of jesper and jesper-bench")
    parser.add_argument("plan", nargs="?", default="steady", help=f"{', '.join(plan_names)}, or a file like them")
    parser.add_argument("--rate", type=int, default=75, help="updates per second and server (default: 75)")
    parser.add_argument("--servers", type=int, default=24, help="a multiple of --labs (default: 24)")
    parser.add_argument("--clients", type=int, default=4, help="a multiple of 4 (default: 4)")
    parser.add_argument("--labs", type=int, default=12, help="a multiple of 4 (default: 12)")
    parser.add_argument("--nodes-per-server", type=int, default=3)
    parser.add_argument("--round-trip-ms", type=float, default=80, help="between sites (default: 80)")
    parser.add_argument("--loss-percent", type=float, default=0, help="of the packets between sites, each way")
    parser.add_argument("--uplink-mbit", type=float, help="caps what the servers of each of --capped-labs send")
    parser.add_argument("--capped-labs", type=int, nargs="+", metavar="INDEX", help="(default: all)")
    parser.add_argument("--queue-ms", type=int, default=100, help="of each uplink (default: 100)")
    parser.add_argument("--packet-time-us", type=int, default=0, help="in one queue per server, in either direction")
    parser.add_argument("--mtu", type=int, default=60_000)
    parser.add_argument("--relay", default="jesper-bench", help="another jesper-bench, if that one has no `relay`")
    parser.add_argument("--output", type=Path, help="a new directory for the machines' results and logs")
    parser.add_argument("--brief", action="store_true", help="print one line per phase")
    arguments = parser.parse_args()
    arguments.plan = PLAN_DIRECTORY / f"{arguments.plan}.plan" if arguments.plan in plan_names else Path(arguments.plan)
    counts = [arguments.rate, arguments.servers, arguments.clients, arguments.labs, arguments.nodes_per_server]
    for is_invalid, message in [
        (not arguments.plan.is_file(), f"the plan {arguments.plan} is neither a file nor one of {plan_names}"),
        (not (arguments.binaries / "jesper-bench").is_file(), f"{arguments.binaries} has no jesper-bench"),
        (arguments.output and arguments.output.exists(), f"--output {arguments.output} already exists"),
        (min(counts) < 1 or arguments.servers % arguments.labs, "counts must be positive, and --labs divide --servers"),
        (arguments.labs % SITE_COUNT or arguments.clients % SITE_COUNT, "--labs and --clients must be multiples of 4"),
        (arguments.servers + arguments.clients > MAX_MACHINE_COUNT, f"the limit is {MAX_MACHINE_COUNT} machines"),
        (not 0 <= arguments.loss_percent <= 100, "--loss-percent must be between 0 and 100"),
        (arguments.uplink_mbit is not None and arguments.uplink_mbit <= 0, "--uplink-mbit must be positive"),
        (arguments.capped_labs and not arguments.uplink_mbit, "--capped-labs needs --uplink-mbit"),
        (arguments.packet_time_us < 0, "--packet-time-us must not be negative"),
        (os.geteuid() != 0, "network namespaces need root"),
    ]:
        if is_invalid:
            parser.error(message)
    return arguments


@contextlib.contextmanager
def start_relay(
    arguments: argparse.Namespace, directory: Path, descriptors: list[int], cores: list[int]
) -> Iterator[None]:
    capped_labs = (arguments.capped_labs or range(arguments.labs)) if arguments.uplink_mbit else []
    machines = []
    for index, descriptor in enumerate(descriptors):
        os.set_blocking(descriptor, False)
        lab = index * arguments.labs // arguments.servers
        is_server = index < arguments.servers
        uplink = capped_labs.index(lab) if is_server and lab in capped_labs else None
        machine = {"descriptor": descriptor, "site": get_site_index(arguments, index), "uplink": uplink}
        has_queue = is_server and arguments.packet_time_us
        machines.append(machine | ({"packet_time_us": arguments.packet_time_us} if has_queue else {}))
    network = {
        "machines": machines,
        "uplinks": [{"rate_mbit": arguments.uplink_mbit, "queue_ms": arguments.queue_ms} for _ in capped_labs],
        "site_round_trip_ms": arguments.round_trip_ms,
        "local_round_trip_ms": 0.5,
        "loss_share": arguments.loss_percent / 100,
    }
    (directory / "network.json").write_text(json.dumps(network))
    command = ["taskset", "-c", ",".join(map(str, cores)), arguments.relay, "relay", directory / "network.json"]
    with subprocess.Popen(command, pass_fds=descriptors) as relay:
        try:
            yield
        finally:
            relay.kill()


def get_site_index(arguments: argparse.Namespace, machine_index: int) -> int:
    is_server = machine_index < arguments.servers
    position = (
        machine_index / arguments.servers if is_server else (machine_index - arguments.servers) / arguments.clients
    )
    return int(position * SITE_COUNT)


def change_cut_routes(arguments: argparse.Namespace, namespaces: list[str], action: str) -> None:
    """Adds or deletes the routes that silently drop every packet between the last site and the others."""
    is_cut_off = [get_site_index(arguments, index) == SITE_COUNT - 1 for index in range(len(namespaces))]
    for index, namespace in enumerate(namespaces):
        hosts = [HOST_PATTERN.format(peer) for peer, flag in enumerate(is_cut_off) if flag != is_cut_off[index]]
        commands = "".join(f"route {action} {host} dev lo\n" for host in hosts)
        subprocess.run(["ip", "-netns", namespace, "-batch", "-"], input=commands, text=True, check=True)


def build_machine_command(arguments: argparse.Namespace, directory: Path, start_time: int) -> list[str]:
    """Returns the command line that all machines share."""
    is_growth, rate = arguments.plan.stem == "growth", arguments.rate * arguments.servers
    plan = ("" if is_growth else (PLAN_DIRECTORY / "setup.plan").read_text()) + arguments.plan.read_text()
    plan, cut_count = CUT_SITE_PATTERN.subn(r"\1 sample", plan)
    (directory / "plan").write_text(re.sub(r"(?:(\d+)\*)?RATE", lambda match: str(int(match[1] or 1) * rate), plan))
    node_count = arguments.nodes_per_server * arguments.servers // arguments.labs
    limits = " ".join(
        f"--limit {name}={value}" for name, value in (GROWTH_LIMITS if is_growth else POOL_LIMITS).items()
    )
    site_starts = [(site * arguments.clients, site * arguments.labs) for site in range(SITE_COUNT)]
    # Without site caps, a site can hold the quorum of another site's shard.
    lab_sites = "--lab-sites " + ",".join(str(lab // SITE_COUNT) for _, lab in site_starts) if cut_count else ""
    options = {
        "servers": arguments.servers,
        "clients": arguments.clients,
        "machines": arguments.servers,
        "host-pattern": HOST_PATTERN,
        "start-at": start_time,
        "threads": 1,
        "sites": ",".join(f"{client // SITE_COUNT}:{lab // SITE_COUNT}" for client, lab in site_starts),
        "joint-check-port": 9400,
        "layout": f"--seed wide-area --labs {arguments.labs} --nodes-per-lab {node_count} {limits} {lab_sites}",
    }
    script = [sys.executable, "-B", str(SCALE_DIRECTORY / "run_machine.py"), str(directory / "plan")]
    return [*script, *(f"--{name}={value}" for name, value in options.items())]


def kill_processes(namespace: str) -> None:
    """Returns once `namespace` has no process. Its nodes are detached from the machine's script."""
    while pids := subprocess.check_output(["ip", "netns", "pids", namespace]).split():
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid), signal.SIGKILL)


if __name__ == "__main__":
    main()
