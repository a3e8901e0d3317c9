"""Node processes in a temporary directory."""

import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import urllib.request
from pathlib import Path

from .support import require_within

BINARY = os.environ["JESPER_BINARY"]
BENCH_BINARY = f"{BINARY}-bench"


class NodeSet:
    """Context manager. On exit it kills its nodes and `clients`, unmounts `mounts` and deletes `root`."""

    def __init__(self, parent_directory=None):
        self.binary = BINARY
        self.root = Path(tempfile.mkdtemp(prefix="jesper-", dir=parent_directory))
        self.node_directories, self.processes, self.clients, self.mounts = {}, {}, [], []
        # These apply from a node's next start on.
        self.environments, self.group_ids, self.command_prefix = {}, {}, ()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in [*self.clients, *self.processes.values()]:
            process.kill()
            if isinstance(process, subprocess.Popen):
                process.wait()
        for mount_point in self.mounts:
            subprocess.run(["umount", "-l", mount_point], capture_output=True)
        shutil.rmtree(self.root, ignore_errors=True)

    @property
    def nodes(self):
        return list(self.node_directories)

    def list_lab_nodes(self, lab):
        return [node for node in self.nodes if node.split(".")[0] == lab]

    def get_node_directory(self, node):
        return self.node_directories[node]

    def get_data_directory(self, node):
        return self.get_node_directory(node) / "data"

    def get_port(self, node):
        config = (self.get_node_directory(node) / "node.toml").read_text()
        return int(re.search(r'listen_address = "[^"]*:(\d+)"', config)[1])

    def read_log(self, node):
        return (self.get_node_directory(node) / "node.log").read_text(errors="replace")

    def get_metrics(self, node):
        config = (self.get_node_directory(node) / "node.toml").read_text()
        address = re.search(r'metrics_address = "(127\.[^"]+)"', config)[1]
        try:
            text = urllib.request.urlopen(f"http://{address}/metrics", timeout=3).read().decode()
        except OSError:
            return {}
        return {name: float(value) for name, value in re.findall(r"^jesper_(\w+) (\S+)$", text, re.MULTILINE)}

    def start_node(self, node, prefix=(), lie=None):
        directory = self.get_node_directory(node)
        command = [BENCH_BINARY, "lie", lie] if lie else [self.binary, "node", "run"]
        with open(directory / "node.log", "a") as log:
            self.processes[node] = subprocess.Popen(
                [*self.command_prefix, *prefix, *command, "--dir", directory],
                stdout=log,
                stderr=log,
                env=os.environ | self.environments.get(node, {}),
                group=self.group_ids.get(node),
            )

    def start_nodes(self, nodes):
        for node in nodes:
            self.start_node(node)

    def wait_until_listening(self, nodes):
        def is_listening(node):
            config = (self.get_node_directory(node) / "node.toml").read_text()
            host = re.search(r'listen_address = "(127\.[^":]+):', config)[1]
            with socket.socket() as connection:
                return connection.connect_ex((host, self.get_port(node))) == 0

        require_within(lambda: all(map(is_listening, nodes)), 60, f"{nodes} to listen")

    def signal_nodes(self, nodes, signal_number):
        for node in nodes:
            self.processes[node].send_signal(signal_number)

    def stop_nodes(self, nodes, signal_number=signal.SIGKILL):
        nodes = list(nodes)
        self.signal_nodes(nodes, signal_number)
        for node in nodes:
            self.processes.pop(node).wait(60)

    def stop_node(self, node, signal_number=signal.SIGKILL):
        self.stop_nodes([node], signal_number)

    def erase_disk(self, node):
        """Replaces the data directory of the stopped `node` by an empty one, as an operator does."""
        shutil.rmtree(self.get_data_directory(node))
        self.get_data_directory(node).mkdir()
        self.format_new_disk(node)

    def format_new_disk(self, node):
        command = [self.binary, "node", "replace-disk", "--dir", self.get_node_directory(node)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
