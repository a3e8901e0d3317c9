"""Derives the cost per update of a phase from the machines' resource samples."""

import math
from typing import Any

Json = dict[str, Any]
# One machine's samples at the start and at the end of a phase.
Interval = tuple[Json, Json]
REFUSAL_PREFIX = "refused_requests_total:"


def compute_costs(intervals: list[Interval], update_count: int, interface: str | None) -> dict[str, float]:
    """Counts the packets of `interface`, or of all interfaces but the loopback."""
    packet_count = sum(
        count - first["packets"].get(name, 0)
        for first, last in intervals
        for name, count in last["packets"].items()
        if last["nodes"] and (name == interface if interface else name != "lo")
    )
    commit_count = sum_increases(intervals, "signed_commits_total")
    return {
        "packets/update": packet_count / (update_count or math.nan),
        "CPU us/update": 1e6 * sum_increases(intervals, "cpu_seconds") / (update_count or math.nan),
        "iterations/update": sum_increases(intervals, "core_rounds_total") / (update_count or math.nan),
        "fsyncs/update": sum_increases(intervals, "disk_write_seconds_count") / (update_count or math.nan),
        "updates/commit": sum_increases(intervals, "saved_updates_total") / (commit_count or math.nan),
        "seals": sum_increases(intervals, "certified_seals_total"),
        "terms": sum_increases(intervals, "started_terms_total"),
        "active pairs": count_pairs(intervals, "active_peers"),
        "new pairs": count_pairs(intervals, "new_peers"),
        "new connections": count_pairs(intervals, "new_connections"),
    }


def count_refusals(intervals: list[Interval]) -> dict[str, int]:
    """Returns the refused and redirected requests by kind."""
    names = {name for _, last in intervals for node in last["nodes"].values() for name in node}
    counts = {name: int(sum_increases(intervals, name)) for name in sorted(names) if name.startswith(REFUSAL_PREFIX)}
    return {name.removeprefix(REFUSAL_PREFIX): count for name, count in counts.items() if count}


def compute_cpu_shares(first: Json, last: Json) -> dict[str, float]:
    """Returns the share of one machine's time in each state of /proc/stat."""
    core_seconds = (last["time"] - first["time"]) * last["core_count"] or math.nan
    return {state: (time - first["cpu_seconds"][state]) / core_seconds for state, time in last["cpu_seconds"].items()}


def compute_cpu_percent(first: Json, last: Json) -> float:
    """Time that the hypervisor withholds counts as busy."""
    shares = compute_cpu_shares(first, last)
    return 100 * (1 - shares["idle"] - shares["iowait"])


def sum_increases(intervals: list[Interval], counter: str) -> float:
    """Omits the nodes that lack `counter` in either sample. The counter of a restarted node starts from 0."""
    pairs = [(first["nodes"][name], node) for first, last in intervals for name, node in last["nodes"].items()]
    return float(
        sum(
            last[counter] - (first[counter] if first.get("pid") == last.get("pid") else 0)
            for first, last in pairs
            if counter in first and counter in last
        )
    )


def count_pairs(intervals: list[Interval], name: str) -> float:
    """Both machines of a pair count it. The result covers the time since the sample before the last."""
    return float(sum(last.get(name, math.nan) for _, last in intervals) // 2)
