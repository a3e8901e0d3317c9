"""Limits the real-time tests that run at once, over all processes of a test run.

Usage: cpu_budget.py CORE_COUNT COMMAND...
"""

import contextlib
import fcntl
import itertools
import math
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import IO

DIRECTORY_VARIABLE = "JESPER_CPU_BUDGET_DIRECTORY"
SLOTS_PER_CORE = 2
POLL_SECONDS = 0.02


def count_cores() -> int:
    return len(os.sched_getaffinity(0))


def count_slots() -> int:
    """One core stays free, because bursts do not average out on a small machine."""
    return max(1, (count_cores() - 1) * SLOTS_PER_CORE)


@contextlib.contextmanager
def share_budget() -> Iterator[None]:
    """Creates a budget for this process and its children, unless it has inherited one."""
    with tempfile.TemporaryDirectory(prefix="jesper-cpu-budget-") as directory:
        os.environ.setdefault(DIRECTORY_VARIABLE, directory)
        yield


@contextlib.contextmanager
def reserve_cores(core_count: float) -> Iterator[None]:
    """Waits until `core_count` cores, or all, are free. Each slot is a lock file."""
    directory = Path(os.environ[DIRECTORY_VARIABLE])
    slot_count = min(math.ceil(core_count * SLOTS_PER_CORE), count_slots())
    with contextlib.ExitStack() as stack:
        # One request collects slots at a time, so large requests neither deadlock nor starve.
        with (directory / "queue").open("w") as queue:
            fcntl.flock(queue, fcntl.LOCK_EX)
            for slot in itertools.islice(_lock_free_slots(directory), slot_count):
                stack.enter_context(slot)
                # Closing is not enough if a forked child still has the descriptor.
                stack.callback(fcntl.flock, slot, fcntl.LOCK_UN)
        yield


def _lock_free_slots(directory: Path) -> Iterator[IO[str]]:
    while True:
        for index in range(count_slots()):
            slot = (directory / str(index)).open("w")
            try:
                fcntl.flock(slot, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                slot.close()
            else:
                yield slot
        time.sleep(POLL_SECONDS)


if __name__ == "__main__":
    with share_budget(), reserve_cores(float(sys.argv[1])):
        sys.exit(subprocess.call(sys.argv[2:]))
