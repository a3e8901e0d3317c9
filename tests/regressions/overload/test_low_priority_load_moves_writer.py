"""A loop at nice 19 fills the core of an active writer, which still answers promptly. The writer must stay, because a
move gains nothing. It needs one core that other programs leave idle.

With `--control` there is no loop.
"""

import os
import signal
import subprocess
import time

import pytest

from regressions.harness.host_pool import HostPool, start_with_namespace
from regressions.harness.load import Load
from regressions.harness.support import measure_wait, require

# HostPool later mounts an empty file over this path.
CPU_STATISTICS = os.open("/proc/stat", os.O_RDONLY)


def read_idle_ticks():
    rows = [
        line.split()
        for line in os.pread(CPU_STATISTICS, 1 << 20, 0).decode().splitlines()
        if line[:3] == "cpu" and line[3] != " "
    ]
    return {int(row[0][3:]): int(row[4]) for row in rows}


def select_idle_core():
    before = read_idle_ticks()
    time.sleep(1)
    after = read_idle_ticks()
    return max(os.sched_getaffinity(0), key=lambda core: after[core] - before[core])


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="load at nice 19 counts as a slow machine", strict=False)
def test_low_priority_load_moves_writer(is_control):
    core = select_idle_core()
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {core})
    with HostPool(3) as pool:
        pool.start_all()
        writer = pool.locate_key("lab-00:raw/key")["preferred_writer"]
        for node in pool.nodes:
            pool.stop_node(node, signal.SIGTERM)
        pool.cores[writer] = [core]
        start_with_namespace(pool)
        load = Load(pool, 50)
        time.sleep(10)
        has_moved = lambda: pool.count_log_lines("this machine is slow") > 0
        require(
            (not (has_moved()) and (pool.locate_key("lab-00:raw/key")["writer"] == writer)),
            f"the writer has left core {core} before the loop started",
        )
        if not is_control:
            pool.clients.append(
                subprocess.Popen(["taskset", "-c", str(core), "nice", "-n", "19", "sh", "-c", "while :; do :; done"])
            )
        start, idle_ticks = time.monotonic(), read_idle_ticks()[core]
        seconds = measure_wait(has_moved, 20)
        idle_percent = (read_idle_ticks()[core] - idle_ticks) / (time.monotonic() - start)
        require(
            (not (is_control) or (seconds is None) or (idle_percent >= 60)),
            f"other programs have left core {core} only {idle_percent:.0f}% idle",
        )
        load.end_load()
        if seconds is not None:
            latencies = [load.get_latency_ms(*times, 0.5) for times in [(start - 8, start), (start, start + seconds)]]
            assert latencies[1] >= latencies[0] + 8, (
                f"expected no move; got one after {seconds} s, with a put p50 of {latencies[0]} ms before and {latencies[1]} ms beside the loop"
            )
