"""Loads one owner's records, restarts the nodes of its lab and of one replica's lab in turn, and prints what each holds.

Every other lab has one node, so each replica holds all the records. The pool is created under TMPDIR.
"""

import argparse
import contextlib
import re
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

from idle_cost import read_cpu_seconds, read_memory

IDLE_SECONDS = 20
TIMEOUT_SECONDS = 300
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Node:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.name = f"{directory.parts[-3]}.{directory.name}"
        self.command: list[str | Path] = [binary, "node", "run", "--dir", directory]
        (self.metrics_address,) = re.findall(r'metrics_address = "(.+)"', (directory / "node.toml").read_text())
        self.process = subprocess.Popen(self.command, stderr=subprocess.DEVNULL)

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()

    def restart(self) -> float:
        """Returns the seconds from the start until none of the node's shards is catching up."""
        self.stop()
        started_at = time.monotonic()
        self.process = subprocess.Popen(self.command, stderr=subprocess.DEVNULL)
        wait_until(self.is_serving)
        return time.monotonic() - started_at

    def is_serving(self) -> bool:
        try:
            return self.get_metric("catching_up_shards") == 0
        except OSError:
            return False

    def get_metric(self, name: str) -> float:
        with OPENER.open(f"http://{self.metrics_address}/metrics", timeout=10) as response:
            (value,) = re.findall(rf"^jesper_{name} (\S+)$", response.read().decode(), re.MULTILINE)
        return float(value)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the path of jesper, with jesper-bench beside it")
    parser.add_argument("--records", type=int, default=4_500_000)
    parser.add_argument("--owner-nodes", type=int, default=8)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "pool"
        layout = ["--labs=6", "--nodes-per-lab=1", f"--first-lab-nodes={options.owner_nodes}"]
        layout.append(f"--limit=split_record_count={options.records // 40}")
        run_quietly([options.binary, "dev", "up", "--dir", directory, "--no-start", *layout])
        nodes = []
        for path in sorted(directory.glob("lab-*/nodes/*")):
            nodes.append(Node(options.binary, path))
            stack.callback(nodes[-1].stop)
        wait_until(lambda: all(node.is_serving() for node in nodes))
        load = ["--owners=1", "--value-size=16", "--duration=0s", f"--preload={options.records}"]
        run_quietly([f"{options.binary}-bench", "run", "uniform", "--dir", directory, *load])
        restarted = nodes[: options.owner_nodes + 1]
        start_seconds = []
        for node in restarted:
            start_seconds.append(node.restart())
            time.sleep(3)
        time.sleep(2 * IDLE_SECONDS)
        first_cpu_seconds = [read_cpu_seconds(node.process.pid) for node in restarted]
        time.sleep(IDLE_SECONDS)
        for node, seconds, first in zip(restarted, start_seconds, first_cpu_seconds, strict=True):
            cpu_percent = (read_cpu_seconds(node.process.pid) - first) * 100 / IDLE_SECONDS
            print(
                f"{node.name}: served after {seconds:.1f} s, {node.get_metric('live_records'):.0f} records, "
                f"{read_memory(node.process.pid)[0]:.0f} MB resident, {cpu_percent:.1f}% of a core"
            )
        indexed_count = sum(node.get_metric("live_records") for node in nodes[: options.owner_nodes])
        print(f"{indexed_count / options.records:.2f} index copies per record")


def run_quietly(command: list[str | Path]) -> None:
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def wait_until(predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        if time.monotonic() > deadline:
            raise SystemExit(f"a node does not serve after {TIMEOUT_SECONDS} s")
        time.sleep(0.05)


if __name__ == "__main__":
    main()
