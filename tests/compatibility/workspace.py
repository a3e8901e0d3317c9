"""Runs one `jesper` binary against the development pool in a working directory."""

import fcntl
import json
import os
import select
import shlex
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

WAIT_TIMEOUT_SECONDS = 120

Row = dict[str, Any]


@dataclass(frozen=True)
class Workspace:
    """`directory` holds the pool as `pool`. A `user` is the directory of a `client.toml`, relative to the pool."""

    binary: Path
    directory: Path
    config_name: str = "client.toml"

    def build_command(self, command_line: str, user: str = "lab-00") -> list[str]:
        return [str(self.binary), "--config", f"pool/{user}/{self.config_name}", *shlex.split(command_line)]

    def try_command(
        self, command_line: str, user: str = "lab-00", stdin: bytes = b""
    ) -> subprocess.CompletedProcess[bytes]:
        command = self.build_command(command_line, user)
        return subprocess.run(command, cwd=self.directory, input=stdin, capture_output=True, check=False)

    def run_command(self, command_line: str, user: str = "lab-00", stdin: bytes = b"") -> bytes:
        result = self.try_command(command_line, user, stdin)
        if result.returncode != 0:
            raise RuntimeError(f"`jesper {command_line}` exited with {result.returncode}: {result.stderr.decode()}")
        return result.stdout

    def read_rows(self, command_line: str, user: str = "lab-00") -> list[Row]:
        return [json.loads(line) for line in self.run_command(f"--json {command_line}", user).splitlines()]

    def get_node_directory(self, node: str) -> Path:
        return self.directory / "pool" / node.replace(".", "/nodes/")

    def stop_node(self, node: str, stop_signal: signal.Signals) -> None:
        with (self.get_node_directory(node) / "node.pid").open() as pid_file:
            os.kill(int(pid_file.read()), stop_signal)
            # The node holds this lock until its last thread has exited.
            fcntl.flock(pid_file, fcntl.LOCK_SH)

    def sum_metric(self, name: str) -> int:
        """Returns the total of the metric `jesper_NAME` over all nodes, which must be running."""
        lines = []
        for row in self.read_rows("dev status --dir pool"):
            with urllib.request.urlopen(f"http://{row['metrics_address']}/metrics") as response:
                lines += response.read().decode().splitlines()
        return sum(int(line.split()[1]) for line in lines if line.startswith(f"jesper_{name} "))

    def list_problem_kinds(self) -> set[str]:
        return {problem["kind"] for problem in self.read_rows("status")[0]["problems"]}


def build_value(pattern: str, size: int) -> bytes:
    """Returns the first `size` bytes of `pattern` repeated."""
    return (pattern.encode() * (size // len(pattern) + 1))[:size]


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {WAIT_TIMEOUT_SECONDS} s waiting until {description}")
        # `time.sleep` fails with EINVAL under faketime.
        select.select([], [], [], 0.2)
