"""A loopback pool that is formed with the commands of docs/operations/."""

import json
import shutil
import signal
import subprocess
import time

from .key_seeds import build_command_environment
from .nodes import NodeSet
from .support import HarnessError, describe_status, wait_until


class FoundedPool(NodeSet):
    def __init__(self):
        super().__init__()
        self.directory, self.labs, self.addresses, self.address_count = self.root, [], {}, 0

    def run_command(self, *arguments, input_text="", should_check=False, timeout_seconds=120):
        result = subprocess.run(
            [self.binary, *map(str, arguments)],
            input=input_text,
            capture_output=True,
            text=True,
            errors="replace",
            timeout=timeout_seconds,
            cwd=self.directory,
            env=build_command_environment(arguments),
        )
        if should_check and result.returncode != 0:
            raise HarnessError(f"{arguments} exited with {result.returncode}: {result.stderr.strip()}")
        return result

    def run_admin(self, lab, *arguments, should_check=True, **options):
        return self.run_command(*arguments, "--lab-dir", lab, should_check=should_check, **options)

    def run_client(self, lab, *arguments, **options):
        return self.run_command("--config", self.get_config(lab), *arguments, **options)

    def get_config(self, lab):
        return self.directory / lab / "client.toml"

    def get_node_directory(self, node):
        return self.directory / "machines" / node

    def allocate_address(self):
        self.address_count += 1
        return f"127.0.1.{self.address_count}:{7400 + 2 * self.address_count}"

    def add_node(self, lab, name, *arguments, lab_directory=None):
        node = f"{lab}.{name}"
        self.addresses[node] = self.allocate_address()
        self.run_admin(lab_directory or lab, "node", "add", name, "--address", self.addresses[node], *arguments)
        return node

    def deploy_node(self, node, lab_directory=None):
        """Step 4: moves the node's directory out of the lab directory and starts the node."""
        lab, name = node.split(".")
        (self.directory / "machines").mkdir(exist_ok=True)
        shutil.move(self.directory / (lab_directory or lab) / "nodes" / name, self.get_node_directory(node))
        self.start_node(node)

    def create_lab(self, lab, node_count):
        self.run_admin(lab, "lab", "create", lab)
        return [self.add_node(lab, f"n{index}") for index in range(node_count)]

    def found_pool(self, lab_count, node_count, *settings):
        self.labs = [f"lab{index}" for index in range(lab_count)]
        nodes = [node for lab in self.labs for node in self.create_lab(lab, node_count)]
        self.run_command(
            "pool", "found", *[f"{lab}/lab.toml" for lab in self.labs], "-o", "pool.toml", *settings, should_check=True
        )
        for lab in self.labs:
            self.run_admin(lab, "lab", "join", "--pool", "pool.toml")
        for node in nodes:
            self.deploy_node(node)
        self.wait_until_healthy()

    def sign_decision(self, sponsors, *proposal):
        path = f"certificate-{time.monotonic_ns()}.toml"
        result = self.run_admin(sponsors[0], "--json", "pool", *proposal, "-o", path)
        for sponsor in sponsors[1:]:
            if not json.loads(result.stdout)["published"]:
                result = self.run_admin(sponsor, "--json", "pool", "sign", path)

    def admit_lab(self, lab, node_count):
        nodes = self.create_lab(lab, node_count)
        self.sign_decision(self.labs, "admit", f"{lab}/lab.toml")
        self.run_admin(lab, "lab", "join", "--pool", "pool.toml")
        for node in nodes:
            self.deploy_node(node)
        self.labs.append(lab)

    def stop_node(self, node, signal_number=signal.SIGTERM):
        super().stop_node(node, signal_number)

    def replace_disk(self, node):
        self.stop_node(node)
        self.erase_disk(node)
        self.start_node(node)

    def get_status(self, *arguments, lab=None):
        result = self.run_client(lab or self.labs[0], "--json", "status", *arguments)
        if result.returncode != 0:
            return {"health": "unreachable", "problems": [{"kind": "error", "description": result.stderr.strip()}]}
        return json.loads(result.stdout)

    def wait_until_healthy(self, timeout_seconds=60):
        if not wait_until(lambda: self.get_status()["health"] == "healthy", timeout_seconds):
            raise HarnessError(f"not healthy after {timeout_seconds} s: {describe_status(self.get_status())}")

    def put_value(self, lab, key, value, **options):
        return self.run_client(lab, "put", "-", f"{lab}:{key}", input_text=value, **options)
