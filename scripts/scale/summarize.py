"""Prints the figures of a run from the output directories of `run_machine.py`."""

import argparse
import json
import lzma
import math
import subprocess
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

TARGET_P99_US = 250_000

Json = dict[str, Any]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds every machine's output directory")
    arguments = parser.parse_args()
    machines = load_results(arguments.directory, "samples")
    phase_count = max(map(len, machines))
    machines = [samples for samples in machines if len(samples) == phase_count]
    print(f"{len(machines)} machines")
    for index, sample in enumerate(machines[0]):
        print(f"== {sample['phase']}")
        print_report(load_results(arguments.directory, f"report-{sample['phase']}"))
        counts = load_results(arguments.directory, f"count-{sample['phase']}")
        print_counts([count for part in counts for count in part], sample["time"])
        if index + 1 < phase_count:
            print_resources([(samples[index], samples[index + 1]) for samples in machines])
    checks = load_results(arguments.directory, "report-check")
    print(f"{sum(check['violation_count'] for check in checks)} violations in {len(checks)} histories")


def load_results(directory: Path, name: str) -> list[Any]:
    return [json.loads(lzma.decompress(path.read_bytes())) for path in directory.rglob(f"{name}.json.xz")]


def merge_reports(parts: list[Json]) -> Json:
    with tempfile.NamedTemporaryFile("w") as file:
        print(*map(json.dumps, parts), sep="\n", file=file, flush=True)
        report: Json = json.loads(subprocess.check_output(["jesper-bench", "merge", "--json", file.name]))
    return report


def print_report(parts: list[Json]) -> None:
    if not parts:
        return
    report = merge_reports(parts)
    seconds, saved_megabytes = report["duration_seconds"], report["saved_value_bytes"] / 1e6
    print(
        f"{len(parts)} parts, {seconds:.0f} s, {report['shard_count']} shards, {saved_megabytes:.0f} MB saved at"
        f" {saved_megabytes / seconds:.0f} MB/s, {report['tasks']['accepted']} tasks accepted"
    )
    if report["unwritable_shard_count"]:
        print(f"  {report['unwritable_shard_count']} shards cannot save updates")
    for name, distribution in (report["operations"] | report["outage"] | report["evidence"]).items():
        latencies = "/".join(str(distribution[f"{key}_us"] // 1000) for key in ["p50", "p99", "p999", "max"])
        print(f"  {name}: p50/p99/p99.9/max {latencies} ms, {distribution['counts']}")
    if owners := {int(owner): distribution["p99_us"] for owner, distribution in report["owners"].items()}:
        slowest = {owner: owners[owner] // 1000 for owner in sorted(owners, key=lambda owner: -owners[owner])[:6]}
        passed_count = sum(p99 <= TARGET_P99_US for p99 in owners.values())
        print(f"  {passed_count} of {len(owners)} owners within the p99 target; slowest in ms: {slowest}")


def print_counts(counts: list[Json], started_at: float) -> None:
    if counts:
        complete_count = sum(count["error"] is None for count in counts)
        print(
            f"  {complete_count} of {len(counts)} counts complete; min/median/max"
            f" {format_spread(count['count'] for count in counts)} results after"
            f" {format_spread(count['finished_at'] - started_at for count in counts)} s"
        )


def print_resources(intervals: list[tuple[Json, Json]]) -> None:
    servers = format_spread(compute_cpu_percent(*interval) for interval in intervals if interval[0]["nodes"])
    clients = format_spread(compute_cpu_percent(*interval) for interval in intervals if not interval[0]["nodes"])
    nodes = [node for _, last in intervals for node in last["nodes"].values() if node]
    disk_growth = [
        node["disk_bytes"] - first["nodes"][name]["disk_bytes"]
        for first, last in intervals
        for name, node in last["nodes"].items()
        if node and first["nodes"][name]
    ]
    print(
        f"  min/median/max CPU: servers {servers}%, clients {clients}%;"
        f" node memory {format_spread(node['resident_bytes'] / 1e6 for node in nodes)} MB;"
        f" replicas {format_spread(node['replica_shards'] for node in nodes)};"
        f" max/mean of {len(nodes)} nodes: disk {compute_imbalance([node['disk_bytes'] for node in nodes]):.2f},"
        f" growth {compute_imbalance(disk_growth):.2f}"
    )


def compute_imbalance(values: list[float]) -> float:
    return max(values) * len(values) / sum(values) if sum(values) else math.nan


def compute_cpu_percent(first: Json, last: Json) -> float:
    return 100 - 100 * float((last["idle_seconds"] - first["idle_seconds"]) / (last["time"] - first["time"]))


def format_spread(values: Iterable[float]) -> str:
    ordered = sorted(values) or [math.nan]
    return "/".join(f"{ordered[index]:.0f}" for index in [0, len(ordered) // 2, -1])


if __name__ == "__main__":
    main()
