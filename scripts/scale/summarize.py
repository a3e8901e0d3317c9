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

from costs import Interval, Json, compute_costs, compute_cpu_percent, count_refusals
from time_use import print_clients, print_finish_times, print_owners, print_time_use

TARGET_P99_US = 250_000
WINDOW_SECONDS = 20


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds every machine's output directory")
    parser.add_argument("--interface", help="count this interface's packets (default: all but the loopback)")
    parser.add_argument("--brief", action="store_true", help="print one line per run phase")
    arguments = parser.parse_args()
    machines = load_results(arguments.directory, "samples")
    machine_count, phase_count = len(machines), max(map(len, machines))
    machines = [samples for samples in machines if len(samples) == phase_count]
    print(f"{len(machines)} of {machine_count} machines have all samples")
    interfaces = list(machines[0][0]["packets"])
    if arguments.interface not in [None, *interfaces]:
        parser.error(f"--interface {arguments.interface} is not one of {interfaces}")
    rows = []
    for index, sample in enumerate(machines[0]):
        parts = load_results(arguments.directory, f"report-{sample['phase']}")
        report = merge_reports(parts) if parts else {}
        update_counts = count_updates_by_second(report) if parts and sample["step"] == "run" else {}
        last_index = find_last_sample(machines[0], index, max(update_counts, default=0) + 1)
        intervals = [(samples[index], samples[last_index]) for samples in machines]
        seconds = machines[0][last_index]["start_seconds"] - sample["start_seconds"]
        update_count = sum(count for second, count in update_counts.items() if second < seconds)
        costs = format_costs(compute_costs(intervals, update_count, arguments.interface))
        if update_counts:
            row = {"phase": sample["phase"], "parts": str(len(parts))} | build_row(report, intervals) | costs
            rows.append(row | {"window p99s": ",".join(str(p99 // 1000) for p99 in compute_window_p99s(report))})
        if arguments.brief:
            continue
        print(f"== {sample['phase']}")
        if parts:
            print_report(report, len(parts))
            if sample["step"] != "run":
                print_finish_times(parts)
        counts = load_results(arguments.directory, f"count-{sample['phase']}")
        print_counts([count for part in counts for count in part], sample["time"])
        if seconds:
            print_resources(intervals)
            print(" ", ", ".join(f"{value} {name}" for name, value in costs.items() if value != "nan"))
            print(f"  refusals by kind: {count_refusals(intervals)}")
            print_time_use(intervals)
        if seconds and update_counts:
            print_owners(report, intervals)
            print_clients(load_reports_by_host(arguments.directory, sample["phase"]), intervals)
    if arguments.brief and rows:
        print_table(rows)
    print_outages(arguments.directory, machines[0])
    print_checks(arguments.directory)


def count_updates_by_second(report: Json) -> dict[int, int]:
    """Returns the saved updates of each second in which any update was scheduled."""
    return {
        int(second): sum(operations[name]["counts"].get("ok", 0) for name in names)
        for second, operations in report["timeline"].items()
        if (names := operations.keys() & {"put", "delete"})
    }


def find_last_sample(samples: list[Json], first_index: int, duration_seconds: int) -> int:
    """Returns the index of the later sample that is nearest to the end of a phase, or else `first_index`."""
    elapsed_seconds = [sample["start_seconds"] - samples[first_index]["start_seconds"] for sample in samples]
    later_indexes = [index for index, seconds in enumerate(elapsed_seconds) if seconds > 0]
    return min(later_indexes, key=lambda index: abs(elapsed_seconds[index] - duration_seconds), default=first_index)


def build_row(report: Json, intervals: list[Interval]) -> dict[str, str]:
    operations, update_counts = report["operations"], count_updates_by_second(report)
    owner_p99s = [owner["p99_us"] for owner in report["owners"].values()]
    latencies = {
        f"{name} {key}": str(operations[name][f"{key}_us"] // 1000) if name in operations else "-"
        for name, key in [("put", "p50"), ("put", "p99"), ("get", "p99"), ("range", "p99")]
    }
    return {
        "saved/s": f"{sum(update_counts.values()) / (max(update_counts) + 1):.0f}",
        "refused": str(sum(operation["counts"].get("refused", 0) for operation in operations.values())),
        **latencies,
        "max owner": str(max(owner_p99s) // 1000),
        "owners ok": f"{sum(p99 <= TARGET_P99_US for p99 in owner_p99s)}/{len(owner_p99s)}",
        "server CPU%": format_spread(compute_cpu_percent(*interval) for interval in intervals if interval[0]["nodes"]),
        "shards": str(report["shard_count"] or "-"),
        "groups": str(report["group_count"] or "-"),
    }


def format_costs(costs: dict[str, float]) -> dict[str, str]:
    return {name: f"{value:.0f}" if value >= 100 else f"{value:.3g}" for name, value in costs.items()}


def print_table(rows: list[dict[str, str]]) -> None:
    """Breaks each heading at its space."""
    headings = [{name: name.rpartition(" ")[index] for name in rows[0]} for index in [0, 2]]
    widths = {name: max(len(row[name]) for row in headings + rows) for name in rows[0]}
    for row in headings + rows:
        print(*(value.rjust(widths[name]) for name, value in row.items()))


def print_outages(directory: Path, samples: list[Json]) -> None:
    """Prints the share of the shards and of the puts without a quorum, beside the prediction."""
    for sample in samples:
        if parts := load_results(directory, f"report-{sample['phase']}-outage"):
            report = merge_reports(parts)
            count, total_count = report["unwritable_shard_count"], report["shard_count"]
            print(
                f"{sample['phase']}: {count} of {total_count} shards cannot save updates,"
                f" {count / (total_count or math.nan):.2%}; predicted {report['predicted_unwritable_share']:.2%}"
            )
        parts = load_results(directory, f"report-{sample['phase']}")
        if any(part.get("outage") for part in parts):
            rows = merge_reports(parts)["outage"]
            counts = {name: rows.get(f"put {name} quorum", {}).get("counts", {}) for name in ["with", "without"]}
            totals = {name: sum(statuses.values()) for name, statuses in counts.items()}
            print(
                f"{sample['phase']}: {totals['without'] / (sum(totals.values()) or math.nan):.2%} of the outage's puts"
                " had no quorum; refused:",
                ", ".join(f"{counts[name].get('refused', 0)} of {totals[name]} {name} one" for name in counts),
            )


def print_checks(directory: Path) -> None:
    checks = load_results(directory, "report-check")
    print(f"{sum(check['violation_count'] for check in checks)} violations in {len(checks)} histories")
    if checks := load_results(directory, "joint-check"):
        bounds = [check["offset_bounds_us"] for check in checks]
        print(
            f"joint check: {sum(check['violation_count'] for check in checks)} violations in"
            f" {sum(check['operation_count'] for check in checks)} operations,"
            f" {sum(check['is_complete'] for check in checks)} of {checks[0]['partition_count']} partitions complete;"
            f" min/median/max clock offset {format_spread((lower + upper) / 2000 for lower, upper in bounds)} ms,"
            f" error {format_spread((upper - lower) / 2000 for lower, upper in bounds)} ms"
        )


def compute_window_p99s(report: Json) -> list[int]:
    """Returns the put p99 in microseconds for each `WINDOW_SECONDS` of scheduled starts."""
    windows: dict[int, list[Json]] = {}
    for second, operations in report["timeline"].items():
        if "put" in operations:
            windows.setdefault(int(second) // WINDOW_SECONDS, []).append(operations["put"])
    return [
        find_latency_at_rank(puts, 0.99 * sum(sum(put["counts"].values()) for put in puts))
        for _, puts in sorted(windows.items())
    ]


def find_latency_at_rank(distributions: list[Json], rank: float) -> int:
    buckets = [bucket for distribution in distributions for bucket in distribution["histogram"].items()]
    sample_count = 0
    for bound, count in sorted(buckets, key=lambda bucket: int(bucket[0])):
        sample_count += count
        if sample_count >= rank:
            return int(bound)
    raise ValueError(f"the histograms have {sample_count} samples, fewer than rank {rank}")


def load_results(directory: Path, name: str) -> list[Any]:
    return [json.loads(lzma.decompress(path.read_bytes())) for path in directory.rglob(f"{name}.json.xz")]


def load_reports_by_host(directory: Path, phase: str) -> dict[str, Json]:
    return {
        samples[0]["host"]: load_results(path.parent, f"report-{phase}")[0]
        for path in directory.rglob(f"report-{phase}.json.xz")
        for samples in load_results(path.parent, "samples")
    }


def merge_reports(parts: list[Json]) -> Json:
    with tempfile.NamedTemporaryFile("w") as file:
        print(*map(json.dumps, parts), sep="\n", file=file, flush=True)
        report: Json = json.loads(subprocess.check_output(["jesper-bench", "merge", "--json", file.name]))
    return report


def print_report(report: Json, part_count: int) -> None:
    sizes = "".join(f" {report[f'{name}_count']} {name}s," for name in ["shard", "group"] if report[f"{name}_count"])
    seconds, saved_megabytes = report["duration_seconds"], report["saved_value_bytes"] / 1e6
    print(
        f"{part_count} parts, {seconds:.0f} s,{sizes} {saved_megabytes:.0f} MB saved at"
        f" {saved_megabytes / seconds:.0f} MB/s, {report['tasks']['accepted']} tasks accepted"
    )
    for name, distribution in (report["operations"] | report["outage"] | report["evidence"]).items():
        latencies = "/".join(str(distribution[f"{key}_us"] // 1000) for key in ["p50", "p99", "p999", "max"])
        print(f"  {name}: p50/p99/p99.9/max {latencies} ms, {distribution['counts']}")
    if len(p99s := compute_window_p99s(report)) > 1:
        print(f"  put p99 per {WINDOW_SECONDS} s in ms:", *(p99 // 1000 for p99 in p99s))
    if owners := {int(owner): distribution["p99_us"] for owner, distribution in report["owners"].items()}:
        passed_count = sum(p99 <= TARGET_P99_US for p99 in owners.values())
        print(f"  {passed_count} of {len(owners)} owners within the p99 target")


def print_counts(counts: list[Json], started_at: float) -> None:
    if counts:
        complete_count = sum(count["error"] is None for count in counts)
        print(
            f"  {complete_count} of {len(counts)} counts complete; min/median/max"
            f" {format_spread(count['count'] for count in counts)} results after"
            f" {format_spread(count['finished_at'] - started_at for count in counts)} s"
        )


def print_resources(intervals: list[Interval]) -> None:
    servers = format_spread(compute_cpu_percent(*interval) for interval in intervals if interval[0]["nodes"])
    clients = format_spread(compute_cpu_percent(*interval) for interval in intervals if not interval[0]["nodes"])
    nodes = [node for _, last in intervals for node in last["nodes"].values() if "disk_bytes" in node]
    disk_growth = [
        node["disk_bytes"] - first["nodes"][name]["disk_bytes"]
        for first, last in intervals
        for name, node in last["nodes"].items()
        if "disk_bytes" in node and "disk_bytes" in first["nodes"][name]
    ]
    print(
        f"  min/median/max CPU: servers {servers}%, clients {clients}%;"
        f" node memory {format_spread(node['resident_bytes'] / 1e6 for node in nodes)} MB;"
        f" replicas {format_spread(node['replica_shards'] for node in nodes)};"
        f" max/mean of {len(nodes)} nodes: disk {compute_imbalance([node['disk_bytes'] for node in nodes]):.2f},"
        f" growth {compute_imbalance(disk_growth):.2f}"
    )
    loads = [(compute_cpu_percent(first, last), last["host"], list(last["nodes"])) for first, last in intervals]
    busiest = [f"{host} {percent:.0f}% ({' '.join(names)})" for percent, host, names in sorted(loads)[::-1] if names]
    print(f"  busiest servers: {', '.join(busiest[:3])}")


def compute_imbalance(values: list[float]) -> float:
    return max(values) * len(values) / sum(values) if sum(values) else math.nan


def format_spread(values: Iterable[float]) -> str:
    ordered = sorted(values) or [math.nan]
    return "/".join(f"{ordered[index]:.0f}" for index in [0, len(ordered) // 2, -1])


if __name__ == "__main__":
    main()
