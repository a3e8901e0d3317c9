"""Checks recorded histories against the five promises. It shares no code with Jesper."""

import argparse
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from history import (
    WRITE_OPERATIONS,
    Operation,
    get_address,
    get_owner,
    list_observations,
    read_operations,
    select_operations,
)
from key_checks import KeyHistory, Violation, check_range

MIN_RECEIPT_COUNT = 3
MAX_EVIDENCE_DELAY_US = 30_000_000
MAX_PRINTED_VIOLATIONS = 20


def check_history(history: list[Operation], clock_skew_us: int = 0) -> list[Violation]:
    return [
        *check_receipts(history),
        *check_keys(history, clock_skew_us),
        *check_tasks(history, clock_skew_us),
        *check_forks(history),
    ]


def check_receipts(history: list[Operation]) -> Iterator[Violation]:
    for operation in history:
        if operation.get("is_verified") is False:
            yield Violation("offline verification", operation)
        if operation["op"] in WRITE_OPERATIONS and operation["status"] == "ok":
            other_labs = set(operation.get("receipt_labs", [])) - {operation["lab"]}
            if operation.get("receipt_count", len(other_labs)) < MIN_RECEIPT_COUNT:
                yield Violation("P1 too few receipts", operation)


def check_keys(history: list[Operation], clock_skew_us: int) -> Iterator[Violation]:
    observations, writes = defaultdict(list), defaultdict(list)
    for operation in history:
        if operation["op"] in WRITE_OPERATIONS and operation["status"] not in ("absent", "conflict"):
            writes[get_address(operation)].append(operation)
        for address, observation in list_observations(operation):
            observations[address].append(observation)
    keys = {address: KeyHistory(items, writes[address], clock_skew_us) for address, items in observations.items()}
    for key in keys.values():
        yield from key.check_order()
        yield from key.check_clients()
        yield from key.check_contents()
        yield from key.check_origins()
        yield from key.check_read_back()
    sorted_addresses = sorted(keys)
    for operation in select_operations(history, "range") + select_operations(history, "range", "absent"):
        yield from check_range(operation, keys, sorted_addresses)


def check_tasks(history: list[Operation], clock_skew_us: int) -> Iterator[Violation]:
    tasks = defaultdict(list)
    for operation in (operation for operation in history if operation["op"] == "task"):
        tasks[operation["lab"], operation["task"]].append(operation)
    for attempts in tasks.values():
        accepted = select_operations(attempts, "task")
        for attempt in accepted:
            if attempt["sha256"] != accepted[0]["sha256"]:
                yield Violation("P4 two work receipts", attempt)
            if all(attempt["credited_worker"] != other["worker"] for other in attempts):
                yield Violation("P4 wrong worker", attempt)
    for tally in select_operations(history, "tier"):
        yield from check_tally(tally, list(tasks.values()), clock_skew_us)


def check_tally(tally: Operation, tasks: list[list[Operation]], clock_skew_us: int) -> Iterator[Violation]:
    """No count ever exceeds the truth, and a complete recount includes every accepted task."""
    minimum, maximum, started_count = Counter[int](), Counter[int](), 0
    for attempts in tasks:
        if min(attempt["started_us"] for attempt in attempts) - clock_skew_us > tally["finished_us"]:
            continue
        started_count += 1
        accepted = select_operations(attempts, "task")
        workers = {attempt["credited_worker" if accepted else "worker"] for attempt in accepted or attempts}
        workers.discard(attempts[0]["lab"])
        maximum.update(workers)
        if any(attempt["finished_us"] + clock_skew_us < tally["started_us"] for attempt in accepted):
            minimum.update(workers)
    counts = Counter(dict(enumerate(tally["counts"])))
    if not counts <= maximum or counts.total() > started_count:
        yield Violation("P4 inflated count", tally)
    if tally["is_complete_recount"] and not counts >= minimum:
        yield Violation("P4 lost count", tally)


def check_forks(history: list[Operation]) -> Iterator[Violation]:
    offenders = {operation["lab"] for operation in history if operation["op"] == "equivocate"}
    for operation in history:
        accused = [get_owner(operation)] if operation["status"] == "forked" else operation.get("offenders", [])
        if not offenders.issuperset(accused):
            yield Violation("P5 honest lab convicted", operation)
    listings = select_operations(history, "evidence")
    for fork in select_operations(history, "equivocate"):
        deadline_us = fork["finished_us"] + MAX_EVIDENCE_DELAY_US
        known_us = fork.get("evidence", {}).get("all_labs_us")
        if known_us is None or known_us > deadline_us:
            yield Violation("P5 late evidence", fork)
        for listing in listings:
            if listing["started_us"] > deadline_us and fork["lab"] not in listing["offenders"]:
                yield Violation("P5 lost evidence", listing)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("histories", nargs="+", type=Path)
    parser.add_argument("--clock-skew-us", type=int, default=0, help="largest offset between recorders' clocks")
    arguments = parser.parse_args()
    history = [operation for path in arguments.histories for operation in read_operations(path)]
    violations = check_history(history, arguments.clock_skew_us)
    for violation in violations[:MAX_PRINTED_VIOLATIONS]:
        print(f"{violation.check}: {json.dumps(violation.operation):.600}", file=sys.stderr)
    counts = Counter(f"{operation['op']} {operation['status']}" for operation in history)
    checks = Counter(violation.check for violation in violations)
    print(json.dumps({"operation_count": len(history), "operations": counts, "violations": checks}, sort_keys=True))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
