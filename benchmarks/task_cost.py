"""Runs the main job with a given task rate, and prints the cores that each kind of node thread uses.

The sample starts once the tallies have reached their steady state. Unknown options go to `jesper-bench run`.
"""

import argparse
import json
import os
import subprocess
import time
from collections import Counter
from pathlib import Path

from main_job import format_report

SCAN_INTERVAL_SECONDS = 22
THREAD_NAMES = ("jesper", "disk", "background", "services")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("binary", type=Path, help="the path of jesper-bench")
    parser.add_argument("--rate", type=int, default=20_000, help="updates per second")
    parser.add_argument("--task-rate", type=int, default=2000, help="tasks per second")
    parser.add_argument("--setup-seconds", type=int, default=15, help="the time allowed for starting the pool")
    options, bench_options = parser.parse_known_args()
    start_at = int(time.time()) + options.setup_seconds
    command = [options.binary, "--json", "run", "peak", "--labs=60", "--value-size=1024", "--shards=2000"]
    command += [f"--rate={options.rate}", f"--tasks-per-update={options.task_rate / options.rate}"]
    command += ["--warmup=2s", f"--start-at={start_at}", f"--duration={2 * SCAN_INTERVAL_SECONDS + 1}s"]
    with subprocess.Popen(command + bench_options, stdout=subprocess.PIPE) as bench:
        time.sleep(start_at + SCAN_INTERVAL_SECONDS - time.time())
        first_ticks = read_node_ticks(bench.pid)
        time.sleep(SCAN_INTERVAL_SECONDS)
        ticks = read_node_ticks(bench.pid) - first_ticks
        output, _ = bench.communicate()
    if bench.returncode != 0:
        raise SystemExit(f"jesper-bench exited with status {bench.returncode}")
    # Sandboxes and the tallies' signature checks run on threads that end when they are idle.
    ticks["services-pool"] = ticks["total"] - sum(ticks[name] for name in THREAD_NAMES)
    ticks_per_core = os.sysconf("SC_CLK_TCK") * SCAN_INTERVAL_SECONDS
    print(f"{options.task_rate} tasks/s: {format_report(json.loads(output))}")
    print("cores: " + ", ".join(f"{name} {count / ticks_per_core:.2f}" for name, count in ticks.items()))


def read_node_ticks(bench_pid: int) -> Counter[str]:
    """Returns the CPU time of the children of `bench_pid`, in total and for each of THREAD_NAMES."""
    ticks: Counter[str] = Counter()
    for children_path in Path(f"/proc/{bench_pid}/task").glob("*/children"):
        for pid in children_path.read_text().split():
            ticks["total"] += read_stat(Path(f"/proc/{pid}/stat"))[1]
            for name, count in map(read_stat, Path(f"/proc/{pid}/task").glob("*/stat")):
                if name in THREAD_NAMES:
                    ticks[name] += count
    return ticks


def read_stat(path: Path) -> tuple[str, int]:
    """Returns the name and the CPU ticks in a procfs stat file. A thread that has ended has neither."""
    try:
        prefix, _, fields = path.read_text().rpartition(")")
    except OSError:
        return "", 0
    return prefix.partition("(")[2], sum(map(int, fields.split()[11:13]))


if __name__ == "__main__":
    main()
