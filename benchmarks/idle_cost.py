"""Prints the CPU use and the memory of a running development pool's nodes, by role."""

import argparse
import json
import os
import re
import statistics
import subprocess
import time
from collections import Counter, defaultdict
from pathlib import Path

from task_cost import read_stat

# By the node's index in its lab. All later nodes have the last role.
ROLES = ("tally", "directory", "directory", "ordinary")
COLUMNS = ("percent of a core", "resident MB", "anonymous MB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the path of jesper")
    parser.add_argument("directory", type=Path, help="of the pool")
    parser.add_argument("--seconds", type=int, default=60)
    options = parser.parse_args()
    status = subprocess.check_output([options.binary, "--json", "dev", "status", "--dir", options.directory])
    nodes = [json.loads(line) for line in status.splitlines()]
    first_seconds = [read_cpu_seconds(node["pid"]) for node in nodes]
    time.sleep(options.seconds)
    samples = defaultdict(list)
    node_counts: Counter[str] = Counter()
    for node, first in zip(nodes, first_seconds, strict=True):
        cpu_percent = (read_cpu_seconds(node["pid"]) - first) * 100 / options.seconds
        samples[ROLES[min(node_counts[node["lab"]], len(ROLES) - 1)]].append([cpu_percent, *read_memory(node["pid"])])
        node_counts[node["lab"]] += 1
    for role, rows in samples.items():
        columns = zip(COLUMNS, zip(*rows, strict=True), strict=True)
        figures = ", ".join(f"{statistics.median(values):.2f} / {max(values):.2f} {name}" for name, values in columns)
        print(f"{len(rows)} {role} nodes, median / maximum: {figures}")


def read_cpu_seconds(pid: int) -> float:
    return read_stat(Path(f"/proc/{pid}/stat"))[1] / os.sysconf("SC_CLK_TCK")


def read_memory(pid: int) -> list[float]:
    """Returns the process's resident memory and its anonymous part, in MB."""
    sizes = re.findall(r"(?:VmRSS|RssAnon):\s+(\d+) kB", Path(f"/proc/{pid}/status").read_text())
    return [int(size) * 1024 / 1e6 for size in sizes]


if __name__ == "__main__":
    main()
