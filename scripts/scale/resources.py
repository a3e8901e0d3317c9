"""Reads the cumulative resource use of this machine and of its nodes."""

import os
import re
import urllib.request
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
METRICS_TIMEOUT_SECONDS = 1
METRIC_PATTERN = re.compile(r'^jesper_(\w+)(?:\{kind="(\w+)"\}|\{lab="[^"]*"\})? (\S+)$', re.MULTILINE)


def read_cpu_seconds() -> dict[str, float]:
    """Returns the time in each state, summed over the cores that this process may use."""
    core_names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [fields for fields in map(str.split, Path("/proc/stat").read_text().splitlines()) if fields[0] in core_names]
    return {state: sum(int(row[index]) for row in rows) / TICKS_PER_SECOND for index, state in enumerate(CPU_STATES, 1)}


def count_packets() -> dict[str, int]:
    """Returns the sent and received packets by interface."""
    interfaces = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return {fields[0].rstrip(":"): int(fields[2]) + int(fields[10]) for fields in interfaces}


def sample_node(node: dict[str, Any]) -> dict[str, float]:
    """Returns the CPU time and memory of a running node, and its metrics if it answers.

    A metric with the label `kind` is named `NAME:KIND`. One with the label `lab` is summed over the labs.
    """
    sample: dict[str, float] = defaultdict(float)
    with suppress(OSError):
        fields = Path(f"/proc/{node['pid']}/stat").read_text().split()
        sample["pid"] = node["pid"]
        sample["user_seconds"] = int(fields[13]) / TICKS_PER_SECOND
        sample["cpu_seconds"] = (int(fields[13]) + int(fields[14])) / TICKS_PER_SECOND
        sample["resident_bytes"] = int(fields[23]) * os.sysconf("SC_PAGE_SIZE")
        url = f"http://{node['metrics_address']}/metrics"
        with urllib.request.urlopen(url, timeout=METRICS_TIMEOUT_SECONDS) as response:
            for name, kind, value in METRIC_PATTERN.findall(response.read().decode()):
                sample[f"{name}:{kind}" if kind else name] += float(value)
    return sample
