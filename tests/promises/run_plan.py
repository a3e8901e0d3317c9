"""Runs one machine's part of the promise check. Start it on every machine with the same options but --index."""

import argparse
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fault_plan as plan
from client_machine import ClientMachine
from server_machine import NodeSupervisor, Programs


def main() -> None:
    arguments = parse_arguments()
    programs = Programs(arguments.old_binaries, arguments.binaries, arguments.faketime_library)
    clock = plan.PlanClock(arguments.start_at)
    arguments.output.mkdir(parents=True, exist_ok=True)
    if arguments.action == "start":
        create_pool(arguments)
    if arguments.index >= arguments.servers:
        ClientMachine(
            arguments.directory,
            arguments.output,
            programs,
            clock,
            duration_seconds=arguments.duration,
            operations_per_second=arguments.rate,
            client_index=arguments.index - arguments.servers,
            client_count=arguments.clients,
        ).follow_plan()
        return
    nodes = [NodeSupervisor(path, programs, arguments.output) for path in arguments.directory.glob("lab-*/nodes/*")]
    with ThreadPoolExecutor(len(nodes)) as executor:
        list(executor.map(lambda node: node.follow_plan(clock, arguments.duration), nodes))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["start", "restart"], help="restart continues a server after a power loss")
    parser.add_argument("--index", type=int, required=True, help="of this machine; the servers come first")
    parser.add_argument("--servers", type=int, default=20)
    parser.add_argument("--clients", type=int, default=2)
    parser.add_argument("--host-pattern", required=True, help="a server's host name or address, with {} for its index")
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--start-at", type=int, required=True, help="Unix time from which the plan counts")
    parser.add_argument("--seed", help="the secret from which all keys derive (default: --start-at)")
    parser.add_argument("--dir", dest="directory", type=resolve_path, required=True, help="for the pool and its data")
    parser.add_argument("--output", type=resolve_path, required=True, help="directory for the records and logs")
    parser.add_argument("--binaries", type=resolve_path, required=True, help="directory of jesper and jesper-bench")
    parser.add_argument("--old-binaries", type=resolve_path, required=True, help="the same, of the previous release")
    parser.add_argument("--faketime-library", type=resolve_path, required=True, help="path of libfaketimeMT.so.1")
    parser.add_argument("--rate", type=int, default=300, help="operations per second of each client")
    parser.add_argument("--duration", type=int, default=plan.DEFAULT_DURATION, help="seconds until the nodes stop")
    arguments = parser.parse_args()
    directories = (arguments.binaries, arguments.old_binaries)
    binaries = [directory / name for directory in directories for name in ("jesper", "jesper-bench")]
    for path in [arguments.faketime_library, *binaries]:
        if not path.is_file():
            parser.error(f"{path} is not a file")
    if not 1 <= arguments.servers <= plan.LAB_COUNT * plan.NODES_PER_LAB:
        parser.error(f"--servers is {arguments.servers}, outside 1..={plan.LAB_COUNT * plan.NODES_PER_LAB}")
    machine_count = arguments.servers + (arguments.clients if arguments.action == "start" else 0)
    if not 0 <= arguments.index < machine_count:
        parser.error(f"--index is {arguments.index}, outside 0..{machine_count} for {arguments.action}")
    if (arguments.directory / "pool.toml").exists() != (arguments.action == "restart"):
        parser.error(f"start needs a --dir without a pool, and restart one with a pool; got {arguments.directory}")
    return arguments


def resolve_path(text: str) -> Path:
    return Path(text).resolve()


def create_pool(arguments: argparse.Namespace) -> None:
    """A client gets every node's directory, because a fork needs a node key."""
    hosts = [arguments.host_pattern.format(index) for index in range(arguments.servers)]
    options = [
        f"--dir={arguments.directory}",
        f"--labs={plan.LAB_COUNT}",
        f"--nodes-per-lab={plan.NODES_PER_LAB}",
        f"--hosts={','.join(hosts)}",
        f"--base-port={arguments.base_port}",
        f"--seed={arguments.seed or arguments.start_at}",
        *(f"--limit={name}={value}" for name, value in plan.LIMITS.items()),
    ]
    if arguments.index < arguments.servers:
        options.append(f"--local-host={hosts[arguments.index]}")
    subprocess.run([arguments.old_binaries / "jesper", "dev", "up", "--no-start", *options], check=True)


if __name__ == "__main__":
    main()
