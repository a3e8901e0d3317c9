"""Prints where the time of a phase went, and why its slowest owners were slow."""

import math

from costs import Interval, Json, compute_cpu_percent, compute_cpu_shares, sum_increases

# The name of each histogram of the nodes, with the time that it measures.
WAITS = {
    "save_seconds": "write at its writer",
    "peer_receipt_seconds": "commit to receipt",
    "disk_write_seconds": "log write and fsync",
    "read_seconds": "read at its replica",
}


def print_finish_times(parts: list[Json]) -> None:
    seconds = sorted(part["duration_seconds"] for part in parts)
    times = "/".join(f"{seconds[math.ceil(share * len(seconds)) - 1]:.1f}" for share in [0.5, 0.9, 1])
    print(f"  half/90%/all of the clients finished after {times} s")


def print_time_use(intervals: list[Interval]) -> None:
    servers = sorted((pair for pair in intervals if pair[0]["nodes"]), key=lambda pair: compute_cpu_percent(*pair))
    boundary = len(servers) * 9 // 10
    for name, group in [("least busy 90%", servers[:boundary]), ("busiest 10%", servers[boundary:])]:
        if group:
            shares = ", ".join(f"{share:.0%} {use}" for use, share in compute_time_shares(group).items())
            waits = ", ".join(f"{use} {compute_mean_ms(group, metric):.1f}" for metric, use in WAITS.items())
            print(f"  {name} of the servers: {shares}; mean ms: {waits}")


def print_owners(report: Json, intervals: list[Interval]) -> None:
    """Prints each owner, slowest first, with the busiest machine that saved its updates."""
    print("  owner, updates/s, put p50/p99 ms, terms, CPU% and withheld % of its busiest writer's machine:")
    for owner, updates in sorted(report["owners"].items(), key=lambda item: -item[1]["p99_us"]):
        own_intervals = [select_nodes(interval, f"lab-{int(owner):02}.") for interval in intervals]
        writers = [interval for interval in own_intervals if sum_increases([interval], "saved_updates_total")]
        busiest = max(writers, key=lambda interval: compute_cpu_percent(*interval), default=None)
        load = (
            f"{compute_cpu_percent(*busiest):4.0f} {100 * compute_cpu_shares(*busiest)['steal']:3.0f}"
            if busiest
            else ""
        )
        print(
            f"    {owner:>3} {sum(updates['counts'].values()) / report['duration_seconds']:6.0f}"
            f" {updates['p50_us'] // 1000:5}/{updates['p99_us'] // 1000:<5}"
            f" {sum_increases(own_intervals, 'started_terms_total'):5.0f} {load}"
        )


def print_clients(parts: dict[str, Json], intervals: list[Interval]) -> None:
    """Prints each client machine with its owners' put p99s. `parts` has the reports by host."""
    print("  client, withheld %, and the put p99 ms of each owner there; most withheld first:")
    shares = {last["host"]: compute_cpu_shares(first, last)["steal"] for first, last in intervals}
    for host in sorted(parts.keys() & shares.keys(), key=lambda host: -shares[host]):
        p99s = (f"{owner}:{updates['p99_us'] // 1000}" for owner, updates in parts[host]["owners"].items())
        print(f"    {host} {100 * shares[host]:3.0f}", *p99s)


def compute_time_shares(intervals: list[Interval]) -> dict[str, float]:
    """The rest of the busy time is that of interrupts, the kernel's threads and other programs, such as tunnels."""
    core_seconds = sum((last["time"] - first["time"]) * last["core_count"] for first, last in intervals)
    machines = [compute_cpu_shares(*interval) for interval in intervals]
    idle, disk, steal = (
        sum(shares[state] for shares in machines) / len(machines) for state in ["idle", "iowait", "steal"]
    )
    user, nodes = (sum_increases(intervals, name) / core_seconds for name in ["user_seconds", "cpu_seconds"])
    return {
        "nodes computing": user,
        "nodes in system calls": nodes - user,
        "outside the nodes": 1 - idle - disk - steal - nodes,
        "withheld": steal,
        "idle during disk I/O": disk,
        "idle": idle,
    }


def compute_mean_ms(intervals: list[Interval], histogram: str) -> float:
    count = sum_increases(intervals, f"{histogram}_count")
    return 1000 * sum_increases(intervals, f"{histogram}_sum") / (count or math.nan)


def select_nodes(interval: Interval, name_prefix: str) -> Interval:
    first, last = interval
    return first, last | {"nodes": {name: node for name, node in last["nodes"].items() if name.startswith(name_prefix)}}
