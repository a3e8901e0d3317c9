"""The memory of processes."""

import re
from pathlib import Path


def get_memory_mib(process, field):
    match = re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())
    return int(match[1]) // 1024 if match else 0


def get_anonymous_mib(process):
    return get_memory_mib(process, "RssAnon")
