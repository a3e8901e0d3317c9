"""A loopback pool with the layout of `jesper dev up`, and its command line."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from pool_seeds import build_seed_options

from .key_seeds import build_command_environment
from .nodes import NodeSet
from .support import describe_result, describe_status, require, require_within, wait_until, write_files

COMMAND_TIMEOUT_SECONDS = 240
STABLE_TERM_SECONDS = 3
MAX_TERM_CHECKS = 20


class Pool(NodeSet):
    """The keyword arguments are the defaults of its commands. With `lab=None`, a command gets no `--config`."""

    def __init__(self, *layout, parent_directory=None, lab="lab-00", is_json=True, is_text=True, timeout=None):
        super().__init__(parent_directory)
        self.command_defaults = {"lab": lab, "is_json": is_json, "timeout": timeout, "config": None}
        self.is_text = is_text
        self.directory = self.root / "pool"
        layout = layout or ("--labs=6", "--nodes-per-lab=1")
        seed_options = build_seed_options(os.environ["JESPER_TEST_NAME"], has_hosts="--hosts" in layout)
        self.run_checked("dev", "up", "--dir", self.directory, "--no-start", *seed_options, *layout, lab=None)
        paths = sorted(self.directory.glob("lab-*/nodes/*"))
        self.node_directories = {f"{path.parts[-3]}.{path.name}": path for path in paths}

    def get_lab_directory(self, lab="lab-00"):
        return self.directory / lab

    def get_config(self, lab="lab-00", user=None):
        return self.directory / lab / (f"users/{user}/client.toml" if user else "client.toml")

    def create_client(self, lab):
        """Returns the path of a client config of `lab` with an empty state directory."""
        directory = Path(tempfile.mkdtemp(prefix="client-", dir=self.root))
        for name in ("client.toml", "pool.toml"):
            shutil.copy(self.directory / lab / name, directory)
        return directory / "client.toml"

    def write_file(self, name, contents):
        write_files(self.root, {name: contents})
        return self.root / name

    def start_all(self, lies=None):
        for node in self.nodes:
            self.start_node(node, lie=(lies or {}).get(node))
        self.wait_until_healthy()
        if len(self.list_lab_nodes("lab-00")) > 1:
            self.wait_until_writers_are_stable("lab-00")

    def wait_until_writers_are_stable(self, lab):
        """A node that starts before the preferred one can open a term, which the preferred node then takes over."""

        def count_terms():
            return [self.get_metrics(node).get("started_terms_total") for node in self.list_lab_nodes(lab)]

        # A separate client leaves the state of the test's clients empty.
        config = self.create_client(lab)
        for _ in range(MAX_TERM_CHECKS):
            term_counts = count_terms()
            time.sleep(STABLE_TERM_SECONDS)
            location = self.locate_key(f"{lab}:any/key", config=config)
            if location["writer"] == location["preferred_writer"] and count_terms() == term_counts:
                return
        require(False, f"the preferred node of {lab} is no stable writer: {location}, with the terms {term_counts}")

    def find_successor(self, address):
        """Returns the writer of `address` and the node that replaces it. That gets no write, so the shard returns at once."""
        writer = self.locate_key(address)["writer"]
        self.stop_node(writer, signal.SIGTERM)
        require_within(lambda: self.locate_key(address)["writer"] != writer, 60, "the failover")
        successor = self.locate_key(address)["writer"]
        self.start_node(writer)
        require_within(lambda: self.locate_key(address)["writer"] == writer, 90, "the first node's return")
        return writer, successor

    def build_command(self, *arguments, **options):
        options = self.command_defaults | options
        config = options["config"] or (options["lab"] and self.get_config(options["lab"]))
        command = [self.binary, *(["--config", config] if config else []), *(["--json"] if options["is_json"] else [])]
        command += ["--timeout", options["timeout"]] if options["timeout"] else []
        return [*map(str, command), *map(str, arguments)]

    def start_command(self, *arguments, **options):
        """Options other than those of `build_command` go to `Popen`."""
        command_options = {name: options.pop(name) for name in self.command_defaults if name in options}
        options = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | options
        self.clients.append(subprocess.Popen(self.build_command(*arguments, **command_options), **options))
        return self.clients[-1]

    def run_command(
        self,
        *arguments,
        input_text="",
        input_bytes=b"",
        group_id=None,
        timeout_seconds=COMMAND_TIMEOUT_SECONDS,
        **options,
    ):
        """The result's `stderr` is text, and its `stdout` too if `is_text` is set."""
        result = subprocess.run(
            self.build_command(*arguments, **options),
            input=input_bytes or input_text.encode(),
            capture_output=True,
            timeout=timeout_seconds,
            cwd=self.root,
            env=build_command_environment(arguments),
            group=group_id,
        )
        result.stderr = result.stderr.decode(errors="replace").strip()
        if self.is_text:
            result.stdout = result.stdout.decode(errors="replace")
        return result

    def run_checked(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        require(result.returncode == 0, f"{arguments} gave {describe_result(result)}")
        return result

    def query_json(self, *arguments, **options):
        """Returns the rows that a command prints, whatever its exit code is."""
        return [json.loads(line) for line in self.run_command(*arguments, is_json=True, **options).stdout.splitlines()]

    def query_checked(self, *arguments, **options):
        """Returns the rows of a command that must succeed."""
        return [json.loads(line) for line in self.run_checked(*arguments, is_json=True, **options).stdout.splitlines()]

    def put_value(self, address, value, **options):
        return self.run_command("put", "-", address, input_text=value, **{"lab": address.split(":")[0]} | options)

    def save_value(self, address, value, **options):
        result = self.put_value(address, value, **options)
        require(result.returncode == 0, f"put {address} gave {describe_result(result)}")

    def get_value(self, address, config, timeout="3s", group_id=None):
        """Returns the exit code of a current read, with the value or the error."""
        result = self.run_command("get", address, config=config, timeout=timeout, group_id=group_id, is_json=False)
        return result.returncode, (result.stdout if result.returncode == 0 else result.stderr[:400])

    def locate_key(self, address, **options):
        return self.query_checked("locate", address, **options)[0]

    def wait_until_replicated(self, address):
        """Waits until all replicas of the shard of `address` hold its latest write, with its certificate."""
        config = self.create_client(address.split(":")[0])
        list_lagging = lambda: self.query_checked("locate", "--lag", address, config=config)[0]["lagging_replicas"]
        require_within(lambda: not list_lagging(), 60, f"the replicas of {address}")

    def get_status(self, lab="lab-00", config=None):
        rows = self.query_json("status", lab=lab, config=config, timeout="3s")
        return rows[0] if rows and "health" in rows[0] else {"health": "unreachable", "problems": []}

    def list_problems(self, kind=None, lab="lab-00"):
        return [problem for problem in self.get_status(lab)["problems"] if kind in (None, problem["kind"])]

    def describe_problems(self):
        return [f"{problem['kind']}: {problem['description']}" for problem in self.list_problems()]

    def is_healthy(self, **options):
        """A busy test machine causes `slow_node`, which is no fault of the pool."""
        status = self.get_status(**options)
        kinds = {problem["kind"] for problem in status["problems"]}
        return status["health"] == "healthy" or kinds == {"slow_node"}

    def wait_until_healthy(self, timeout_seconds=60, config=None):
        if not wait_until(lambda: self.is_healthy(lab="lab-01", config=config), timeout_seconds):
            require(
                False, f"not healthy after {timeout_seconds} s: {describe_status(self.get_status('lab-01', config))}"
            )
