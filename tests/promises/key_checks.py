"""Checks single keys and ranges (P1 to P3).

Each write creates the next version of its key, so versions give the only possible linearization and no search is
needed. The history must contain every write to its namespaces.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate, pairwise
from typing import Any, NamedTuple

from history import Address, Observation, Operation, get_owner


class Violation(NamedTuple):
    check: str
    operation: Operation


class Timeline:
    """The bounds that completed and later operations set on one key's version."""

    def __init__(self, observations: list[Observation], clock_skew_us: int) -> None:
        finished = sorted((item.operation["finished_us"], item.version) for item in observations)
        self.finish_times = [time + clock_skew_us for time, _ in finished]
        self.lower_bounds = [0, *accumulate((version for _, version in finished), max)]
        current = (item for item in observations if not item.operation.get("allow_stale"))
        started = sorted((item.operation["started_us"], item.version - item.is_write) for item in current)
        self.start_times = [time - clock_skew_us for time, _ in started]
        self.upper_bounds = [*accumulate((version for _, version in reversed(started)), min, initial=2**64)]
        self.upper_bounds.reverse()

    def get_lower_bound(self, operation: Operation) -> int:
        return self.lower_bounds[bisect_left(self.finish_times, operation["started_us"])]

    def get_upper_bound(self, operation: Operation) -> int:
        return self.upper_bounds[bisect_right(self.start_times, operation["finished_us"])]


class KeyHistory:
    """One key's observations, and its `writes` that were saved or may have been."""

    def __init__(self, observations: list[Observation], writes: list[Operation], clock_skew_us: int) -> None:
        self.observations = observations
        self.writes = writes
        self.clock_skew_us = clock_skew_us
        self.timeline = Timeline(observations, clock_skew_us)
        self.write_times = sorted(write["started_us"] - clock_skew_us for write in writes)
        self.liveness = {item.version: item.is_live for item in observations if item.is_live is not None}
        self.liveness[0] = False

    def check_order(self) -> Iterator[Violation]:
        saved_versions = set()
        for item in self.observations:
            operation = item.operation
            is_behind = item.version - item.is_write < self.timeline.get_lower_bound(operation)
            if is_behind and not operation.get("allow_stale"):
                yield Violation("P1 write order" if item.is_write else "P2 stale read", operation)
            if item.version > self.count_started_writes(operation):
                yield Violation("P4 version without a write", operation)
            if item.is_write:
                if item.version in saved_versions:
                    yield Violation("P1 version saved twice", operation)
                saved_versions.add(item.version)
            if "if_version" in operation:
                is_condition_met = operation["if_version"] == item.version - item.is_write
                if is_condition_met != item.is_write:
                    yield Violation("P2 compare-and-set", operation)

    def check_clients(self) -> Iterator[Violation]:
        """A client has one clock, so this check needs no allowance for skew."""
        by_client = defaultdict(list)
        for item in self.observations:
            by_client[tuple(item.operation.get(name) for name in ("source", "lab", "client"))].append(item)
        for items in (items for items in by_client.values() if len(items) > 1):
            timeline = Timeline(items, 0)
            for item in items:
                if item.version < timeline.get_lower_bound(item.operation):
                    yield Violation("P2 client regression", item.operation)

    def check_contents(self) -> Iterator[Violation]:
        fields: dict[tuple[str, int], Any] = {}
        for item in self.observations:
            if item.is_live is not None and item.is_live != self.liveness[item.version]:
                yield Violation("P2 version changed", item.operation)
            for name in ("sha256", "counter"):
                value = item.operation.get(name) if item.operation["status"] == "ok" else None
                if value is not None and fields.setdefault((name, item.version), value) != value:
                    yield Violation("P2 version changed", item.operation)
        counters = sorted((version, value) for (name, version), value in fields.items() if name == "counter")
        for (_, earlier), (version, later) in pairwise(counters):
            if earlier >= later:
                operation = next(item.operation for item in self.observations if item.version == version)
                yield Violation("P2 counter order", operation)
        for item in (item for item in self.observations if item.operation["op"] == "history"):
            versions = item.operation.get("versions", [])
            states = zip(versions, item.operation.get("liveness", []), strict=False)
            is_rewritten = any(self.liveness.get(version, is_live) != is_live for version, is_live in states)
            if is_rewritten or sorted(versions) != list(range(1, item.version + 1)):
                yield Violation("P2 false history", item.operation)

    def check_origins(self) -> Iterator[Violation]:
        """Each version needs its own write of that value, started before the version was first seen."""
        start_times = defaultdict(list)
        for write in sorted(self.writes, key=lambda write: write["started_us"]):
            start_times[write.get("sha256")].append(write["started_us"] - self.clock_skew_us)
        versions = defaultdict(set)
        for item in sorted(self.observations, key=lambda item: item.operation["finished_us"]):
            sha256 = item.operation.get("sha256")
            if (item.is_live and sha256) or (item.is_live is False and item.version > 0):
                versions[sha256].add(item.version)
                write_count = bisect_right(start_times[sha256], item.operation["finished_us"])
                if len(versions[sha256]) > write_count:
                    yield Violation("P1 applied twice" if write_count else "P4 forged value", item.operation)

    def check_read_back(self) -> Iterator[Violation]:
        """Without a get after the last saved write, the history cannot show that the write survived."""
        saved = [item.operation for item in self.observations if item.is_write]
        reads = [item.operation for item in self.observations if item.operation["op"] == "get"]
        last_read_us = max((read["started_us"] for read in reads if not read.get("allow_stale")), default=0)
        for write in saved:
            if write["finished_us"] + self.clock_skew_us >= last_read_us:
                yield Violation("P1 not read back", write)

    def can_be_absent(self, operation: Operation) -> bool:
        highest = min(self.timeline.get_upper_bound(operation), self.count_started_writes(operation))
        versions = range(self.timeline.get_lower_bound(operation), highest + 1)
        states = {self.liveness.get(version) for version in versions}
        delete_times = (
            write["started_us"] - self.clock_skew_us
            for write in self.writes
            if write["op"] == "delete" and write["status"] != "ok"
        )
        return False in states or (None in states and any(time <= operation["finished_us"] for time in delete_times))

    def count_started_writes(self, operation: Operation) -> int:
        return bisect_right(self.write_times, operation["finished_us"])


def check_range(
    operation: Operation, keys: dict[Address, KeyHistory], sorted_addresses: list[Address]
) -> Iterator[Violation]:
    listed, start, end = operation.get("keys", []), operation["start"], operation["end"]
    limit = operation.get("limit") or 2**64
    is_in_bounds = all(key >= start and (end is None or key < end) for key in listed)
    if not is_in_bounds or listed != sorted(set(listed)) or len(listed) > limit:
        yield Violation("P3 malformed range", operation)
    if len(listed) == limit:
        end = listed[-1]
    namespace, listed_keys = (get_owner(operation), operation["namespace"]), set(listed)
    for index in range(bisect_left(sorted_addresses, (*namespace, start)), len(sorted_addresses)):
        address = sorted_addresses[index]
        if address[:2] != namespace or (end is not None and address[2] >= end):
            break
        if address[2] not in listed_keys and not keys[address].can_be_absent(operation):
            yield Violation("P3 omitted key", {"omitted_key": address[2], **operation})
