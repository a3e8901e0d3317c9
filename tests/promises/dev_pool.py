"""A pool of real processes whose nodes can fail and lie, with the history of all its clients."""

import os
import re
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from checker import check_history
from command_client import CommandClient, find_binary, format_lab, parse_lab
from history import Operation
from key_checks import Violation
from recorder import NAMESPACE, Workload, record_load, record_read_back, replay_trace

WAIT_TIMEOUT_SECONDS = 120
# `replay_trace` starts its load within one second.
FAULT_DELAY_SECONDS = 1.5
FORK_TIMEOUT_SECONDS = 20
FORK_POLL_SECONDS = 0.01


def wait_until(description: str, condition: Callable[[], object], timeout: float = WAIT_TIMEOUT_SECONDS) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"not within {timeout} s: {description}")
        time.sleep(0.2)


class DevPool:
    def __init__(self, directory: Path, lab_count: int) -> None:
        self.directory = directory
        self.lab_count = lab_count
        self.history: list[Operation] = []
        self.processes: list[subprocess.Popen[bytes]] = []

    def start_pool(self, *layout: str, **limits: int) -> None:
        options = [f"--limit={name}={value}" for name, value in limits.items()]
        self.run_dev_command("up", "--detach", "--labs", self.lab_count, *layout, *options)
        for lab in range(self.lab_count):
            self.get_client(lab).run_command("namespace", "create", NAMESPACE, "--shared")

    def stop_pool(self) -> None:
        self.kill_extra_processes()
        self.kill_nodes(*self.get_process_ids())

    def get_client(self, lab: int = 0) -> CommandClient:
        return CommandClient(self.directory, lab)

    def run_dev_command(self, command: str, *arguments: object) -> list[dict[str, Any]]:
        return self.get_client().run_command("dev", command, "--dir", self.directory, *arguments)

    def get_status(self) -> dict[str, Any]:
        return self.get_client().run_command("status")[0]

    def list_problems(self, kind: str) -> list[dict[str, Any]]:
        return [problem for problem in self.get_status()["problems"] if problem["kind"] == kind]

    def wait_for_five_copies(self) -> None:
        wait_until("every shard has five copies", lambda: list(self.get_status()["copy_counts"]) == ["5"])

    def locate_shard(self, owner: int = 0) -> dict[str, Any]:
        """Returns the writer and replicas of the owner's most used key."""
        return self.get_client().run_command("locate", f"{format_lab(owner)}:{NAMESPACE}/key-000000")[0]

    def get_node_directory(self, node: str) -> Path:
        lab, name = node.split(".")
        return self.directory / lab / "nodes" / name

    def get_process_ids(self) -> dict[str, int]:
        return {row["node"]: row["pid"] for row in self.run_dev_command("status") if row["pid"]}

    def read_metric(self, name: str) -> dict[str, int]:
        """Returns the metric `jesper_NAME` of each node that `jesper dev` runs."""
        values = {}
        for row in filter(lambda row: row["pid"], self.run_dev_command("status")):
            with urllib.request.urlopen(f"http://{row['metrics_address']}/metrics") as response:
                lines = response.read().decode().splitlines()
            values[row["node"]] = sum(int(line.split()[1]) for line in lines if line.startswith(f"jesper_{name} "))
        return values

    def signal_nodes(self, number: signal.Signals, *nodes: str) -> None:
        process_ids = self.get_process_ids()
        for node in nodes:
            os.kill(process_ids[node], number)

    def kill_nodes(self, *nodes: str) -> None:
        self.signal_nodes(signal.SIGKILL, *nodes)
        wait_until(f"{nodes} have ended", lambda: self.get_process_ids().keys().isdisjoint(nodes))

    def start_nodes(self, *nodes: str) -> None:
        self.run_dev_command("start", *nodes)

    def retire_nodes(self, *nodes: str) -> None:
        for node in nodes:
            self.get_client(parse_lab(node)).run_command("node", "retire", node.split(".")[1], "--force")

    def start_extra_process(self, program: str, *arguments: object) -> Path:
        """Starts a process that `jesper dev` does not know, and returns the path of its output."""
        log_path = self.directory / f"process-{len(self.processes)}.log"
        with log_path.open("wb") as log:
            command = [str(find_binary(program)), *map(str, arguments)]
            self.processes.append(subprocess.Popen(command, stdout=log, stderr=log))
        return log_path

    def kill_extra_processes(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()

    def start_liar(self, node: str, *lies: str) -> Path:
        return self.start_liars([node], *lies)[0]

    def start_liars(self, nodes: Sequence[str], *lies: str) -> list[Path]:
        self.kill_nodes(*nodes)
        directories = map(self.get_node_directory, nodes)
        log_paths = [self.start_extra_process("jesper-bench", "lie", "--dir", path, *lies) for path in directories]
        self.wait_for_five_copies()
        return log_paths

    def start_forking_labs(self, labs: Sequence[int]) -> list[Path]:
        """Replaces all nodes of `labs`, because a busy writer can delegate its shard to any of them."""
        return self.start_liars([node for node in self.get_process_ids() if parse_lab(node) in labs], "forked-heads")

    def kill_fork_holders(self, log_paths: Sequence[Path], fork_count: int) -> list[str]:
        """Kills the replica that each `forked-heads` liar names, as soon as it has rejected the forked head."""
        process_ids, pending, killed = self.get_process_ids(), set(log_paths), []
        deadline = time.monotonic() + FORK_TIMEOUT_SECONDS
        while len(log_paths) - len(pending) < fork_count:
            if time.monotonic() > deadline:
                raise TimeoutError(f"fewer than {fork_count} forks within {FORK_TIMEOUT_SECONDS} s")
            for path in list(pending):
                if match := re.search(r'"holder":"([^"]+)"', path.read_text()):
                    pending.remove(path)
                    # Another liar has no entry, and must keep running.
                    if match[1] in process_ids:
                        os.kill(process_ids.pop(match[1]), signal.SIGKILL)
                        killed.append(match[1])
            time.sleep(FORK_POLL_SECONDS)
        return killed

    def kill_fork_recipient(self, log_paths: Sequence[Path]) -> str:
        """Kills the only replica that got a forked head, once the fork has reached a second honest node."""

        def list_recipients() -> list[str]:
            return re.findall(r'"recipient":"([^"]+)"', "".join(path.read_text() for path in log_paths))

        wait_until("the writer has forked", list_recipients)
        recipient = list_recipients()[0]
        wait_until("another node has evidence", lambda: any((self.read_metric("evidence") | {recipient: 0}).values()))
        self.kill_nodes(recipient)
        return recipient

    def run_trace(self, trace: list[Operation]) -> list[Operation]:
        operations = replay_trace(self.directory, trace)
        self.history += operations
        return operations

    def run_load(self, owners: Sequence[int] = (0,), **options: Any) -> list[Operation]:
        operations = record_load(self.directory, Workload(self.lab_count, owners, **options))
        self.history += operations
        return operations

    @contextmanager
    def run_background_load(self, duration_seconds: float = 4, **options: Any) -> Iterator[None]:
        with ThreadPoolExecutor() as executor:
            load = executor.submit(self.run_load, duration_seconds=duration_seconds, **options)
            time.sleep(FAULT_DELAY_SECONDS)
            yield
            load.result()

    def list_violations(self) -> list[Violation]:
        self.history += record_read_back(self.directory, self.history)
        return check_history(self.history)
