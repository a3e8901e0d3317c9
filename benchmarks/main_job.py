"""Runs the main job at several rates, each on a new pool of 60 labs, and prints one line per run.

Unknown options go to `jesper-bench run`, for example `--fault kill`. Old versions that lack
`--shards` and `--warmup` need `--cold`.
"""

import argparse
import json
import math
import random
import subprocess
from pathlib import Path
from typing import Any

Report = dict[str, Any]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("binary", type=Path, help="the path of jesper-bench")
    parser.add_argument("--rates", type=int, nargs="+", default=[50_000], help="updates per second")
    parser.add_argument("--workload", default="peak")
    parser.add_argument("--shards", type=int, default=2000)
    parser.add_argument("--cold", action="store_true", help="start from one shard per lab, without a warm-up")
    parser.add_argument("--preload", type=int, default=2_000_000)
    parser.add_argument("--seconds", type=int, default=45)
    parser.add_argument("--warmup", default="40s")
    options, bench_options = parser.parse_known_args()
    for rate in options.rates:
        command = [options.binary, "--json", "run", options.workload, "--labs=60", "--value-size=1024"]
        command += [f"--preload={options.preload}", f"--rate={rate}", f"--duration={options.seconds}s"]
        command += [f"--seed={random.getrandbits(16)}"]
        if not options.cold:
            command += [f"--shards={options.shards}", f"--warmup={options.warmup}"]
        report = json.loads(subprocess.check_output(command + bench_options))
        print(f"{rate}/s: {format_report(report)}", flush=True)


def format_report(report: Report) -> str:
    operations = report["operations"]
    saved_count = sum(operations[name]["counts"].get("ok", 0) for name in ("put", "delete"))
    refused_count = sum(summary["counts"].get("refused", 0) for summary in operations.values())
    latencies = ", ".join(
        f"{name} {summary['p50_us'] / 1000:.0f}/{summary['p99_us'] / 1000:.0f}"
        for name, summary in (operations | report.get("outage", {})).items()
        if not name.startswith("delete")
    )
    cpu_times = "+".join(f"{report[side]['cpu_seconds'] * 1e6 / saved_count:.0f}" for side in ("nodes", "clients"))
    commit_count = report["nodes"].get("background", {}).get("signed_commits", math.nan)
    return (
        f"saved {saved_count / report['duration_seconds']:.0f}/s, {refused_count} refused; "
        f"p50/p99 ms: {latencies}; CPU {cpu_times} µs per update; {saved_count / commit_count:.2f} updates per commit; "
        f"{report['nodes']['peak_memory_bytes'] / 1e9:.1f} GB in all nodes; "
        f"slowest owner's p99 {max(owner['p99_us'] for owner in report['owners'].values()) / 1000:.0f} ms"
    )


if __name__ == "__main__":
    main()
