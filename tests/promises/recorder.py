"""Puts contended load on a dev pool, through the client library and the `jesper` command, and records it."""

import argparse
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from command_client import MONOTONIC_OFFSET_US, CommandClient, find_binary, get_time_us, parse_lab
from history import WRITE_OPERATIONS, Operation, get_address, read_operations, write_operations

NAMESPACE = "promises"
OPERATION_WEIGHTS = {"put": 40, "delete": 5, "get": 40, "range": 8, "history": 4, "task": 3}
READ_BACK_CONCURRENCY = 64
FORK_INTERVAL_US = 4_000_000


class ReplayNotStartedError(RuntimeError):
    """`jesper-bench` could not confirm a namespace, and ran no operation of its trace."""


@dataclass(frozen=True)
class Workload:
    lab_count: int
    owners: Sequence[int]
    duration_seconds: float = 2
    operations_per_second: int = 100
    key_count: int = 50
    forking_lab: int | None = None
    # Added to the clients' environment.
    variables: Mapping[str, str] | None = None

    def create_request(self) -> Operation:
        (name,) = random.choices(list(OPERATION_WEIGHTS), list(OPERATION_WEIGHTS.values()))
        owner = random.choice(self.owners)
        # Half of the requests come from clients without a watermark, which depend on the quorum alone.
        client = random.choice([random.randrange(2), random.getrandbits(32)])
        request = {"op": name, "lab": owner, "client": client}
        if name == "task":
            # All attempts at one task meet at one of these few names.
            worker = (owner + random.randrange(1, self.lab_count)) % self.lab_count
            return request | {"task": self.choose_key(), "worker": worker, "attempt": random.randrange(10)}
        request["namespace"] = NAMESPACE
        if name not in WRITE_OPERATIONS:
            request |= {"owner": owner, "lab": random.randrange(self.lab_count)}
        if name == "range":
            start, end = sorted([self.choose_key(), self.choose_key() + "0"])
            return request | {"start": start, "end": random.choice([end, None]), "limit": random.choice([3, 50])}
        if name == "put":
            request |= {"size": random.choice([16, 200, 3000]), "seed": random.getrandbits(52)}
        return request | {"key": self.choose_key()}

    def choose_key(self) -> str:
        return f"key-{int(self.key_count * random.random() ** 3):06}"

    def generate_trace(self) -> list[Operation]:
        times = range(0, int(self.duration_seconds * 1e6), 1_000_000 // self.operations_per_second)
        return [self.create_request() | {"at_us": at_us} for at_us in times] + list(self.generate_forks())

    def generate_forks(self) -> Iterator[Operation]:
        if self.forking_lab is None:
            return
        for at_us in range(FORK_INTERVAL_US, int(self.duration_seconds * 1e6), FORK_INTERVAL_US):
            line = {"lab": self.forking_lab, "namespace": NAMESPACE, "key": self.choose_key()}
            yield line | {"at_us": at_us, "op": "equivocate", "size": 16, "seed": random.getrandbits(52)}
            yield line | {"at_us": at_us + FORK_INTERVAL_US * 3 // 4, "op": "resume"}


def create_writer_fork(lab: int, at_us: int) -> list[Operation]:
    """Returns the trace that makes a `forked-heads` liar fork. The first put shows it which replicas are running."""
    put = {"op": "put", "lab": lab, "namespace": NAMESPACE, "key": "before-fork", "size": 16, "seed": 2}
    fork = {"op": "equivocate", "namespace": "forks", "key": "forked-by-writer"}
    return [put | {"at_us": at_us - 75_000}, put | fork | {"at_us": at_us}]


def record_load(pool_directory: Path, workload: Workload) -> list[Operation]:
    with ThreadPoolExecutor() as executor:
        commands = executor.submit(record_commands, pool_directory, workload)
        return replay_trace(pool_directory, workload.generate_trace(), variables=workload.variables) + commands.result()


def record_commands(pool_directory: Path, workload: Workload) -> list[Operation]:
    """Adds what traces lack: compare-and-set, stale reads, proof files and tiers."""
    history = []
    deadline = time.monotonic() + workload.duration_seconds
    while time.monotonic() < deadline:
        request = workload.create_request()
        if request["op"] == "task":
            request = {"op": "tier", "lab": request["lab"], "recount": random.random() < 0.5}
        if request["op"] == "get":
            request["allow_stale"] = random.random() < 0.3
        result = CommandClient(pool_directory, request["lab"], workload.variables).record_operation(request)
        history.append(result)
        if request["op"] == "get" and "version" in result:
            update = {"op": "put", "namespace": NAMESPACE, "key": request["key"], "size": 32}
            owner = CommandClient(pool_directory, request["owner"], workload.variables)
            history.append(owner.record_operation(update | {"if_version": result["version"]}))
    return history


def record_read_back(pool_directory: Path, history: list[Operation]) -> list[Operation]:
    """Reads every written key and namespace with new clients, recounts all work and exports all evidence."""
    addresses = {get_address(operation) for operation in history if operation["op"] in WRITE_OPERATIONS}
    trace: list[Operation] = [
        {"at_us": 0, "op": "get", "owner": owner, "namespace": namespace, "key": key}
        for owner, namespace, key in addresses
    ]
    for owner, namespace in {address[:2] for address in addresses}:
        trace.append({"at_us": 0, "op": "range", "owner": owner, "namespace": namespace, "start": ""})
    client = CommandClient(pool_directory, 0)
    return [
        *replay_trace(pool_directory, trace, f"--concurrency={READ_BACK_CONCURRENCY}"),
        client.record_operation({"op": "tier", "recount": True}),
        client.record_operation({"op": "evidence"}),
    ]


def resume_forked_shards(pool_directory: Path) -> None:
    for evidence in CommandClient(pool_directory, 0).run_command("evidence", "list"):
        CommandClient(pool_directory, parse_lab(evidence["offender"])).run_command("evidence", "resume", evidence["id"])


def replay_trace(
    pool_directory: Path,
    trace: list[Operation],
    *options: str,
    start_seconds: int = 0,
    thread_count: int = 2,
    variables: Mapping[str, str] | None = None,
) -> list[Operation]:
    """Returns the history with Unix times. Ignores the verdict of `jesper-bench`, which sees only its own writes."""
    with tempfile.TemporaryDirectory() as directory:
        trace_path, history_path = Path(directory, "trace"), Path(directory, "history")
        write_operations(trace_path, sorted(trace, key=lambda line: line["at_us"]))
        start_seconds = start_seconds or get_time_us() // 1_000_000 + 1
        arguments = [f"--dir={pool_directory}", f"--history={history_path}", f"--start-at={start_seconds}", *options]
        command = [str(find_binary("jesper-bench")), "replay", f"--threads={thread_count}", str(trace_path), *arguments]
        # Release 0.1.0, which run_plan.py also runs, ignores the variable but would reject the option.
        environment = os.environ | {"JESPER_BENCH_MONOTONIC_OFFSET_US": str(MONOTONIC_OFFSET_US), **(variables or {})}
        result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
        history = read_operations(history_path) if history_path.exists() else []
    if not history and "cannot create namespace" in result.stderr:
        raise ReplayNotStartedError(result.stderr)
    if len(history) != len(trace):
        raise RuntimeError(f"jesper-bench recorded {len(history)} of {len(trace)} operations: {result.stderr}")
    for fields in (fields for operation in history for fields in (operation, operation.get("evidence", {}))):
        for name, value in fields.items():
            if name.endswith("_us") and value is not None:
                fields[name] += start_seconds * 1_000_000
    return history


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="directory of a running dev pool")
    parser.add_argument("--output", type=Path, required=True, help="history file to write")
    parser.add_argument("--duration", type=float, default=60, help="seconds")
    parser.add_argument("--rate", type=int, default=500, help="operations per second")
    parser.add_argument("--keys", type=int, default=1000, help="keys per owner")
    parser.add_argument("--forking-lab", type=int, help="index of a lab that forks and resumes its shards")
    parser.add_argument("--read-back", nargs="+", type=Path, help="instead, read what these histories wrote")
    arguments = parser.parse_args()
    if arguments.read_back:
        earlier = [operation for path in arguments.read_back for operation in read_operations(path)]
        resume_forked_shards(arguments.dir)
        history = record_read_back(arguments.dir, earlier)
    else:
        lab_count = len(list(arguments.dir.glob("lab-*")))
        workload = Workload(
            lab_count, range(lab_count), arguments.duration, arguments.rate, arguments.keys, arguments.forking_lab
        )
        history = record_load(arguments.dir, workload)
    write_operations(arguments.output, history)


if __name__ == "__main__":
    main()
