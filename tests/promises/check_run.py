"""Checks the output directories of all machines of `run_plan.py` together.

It fails if a promise was violated, if a planned fault had no visible effect, or if a falsified record passes.
"""

import argparse
import json
import signal
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import fault_plan as plan
from checker import MAX_PRINTED_VIOLATIONS, check_history
from falsifications import list_falsifications
from history import Operation, get_address, read_operations, select_operations
from key_checks import Violation


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds every machine's output directory")
    parser.add_argument("--clock-skew-us", type=int, default=100_000, help="largest offset between clients' clocks")
    arguments = parser.parse_args()
    history = [operation for path in arguments.directory.rglob("*.jsonl*") for operation in read_operations(path)]
    counts = Counter(f"{operation['op']} {operation['status']}" for operation in history)
    print(f"records: {json.dumps(counts, sort_keys=True)}")
    violations = check_run(history, arguments.clock_skew_us)
    for violation in violations[:MAX_PRINTED_VIOLATIONS]:
        print(f"{violation.check}: {json.dumps(violation.operation):.900}")
    print(f"violations: {json.dumps(Counter(violation.check for violation in violations))}")
    coverage = measure_coverage(history)
    for name, count in coverage.items():
        print(f"{'covered' if count else 'NOT COVERED'}: {name}: {count}")
    is_passed = not violations and all(coverage.values())
    for expected_check, original, falsified in list_falsifications(history):
        before, after = (
            sum(violation.check == expected_check for violation in check_run(records, arguments.clock_skew_us))
            for records in (original, falsified)
        )
        print(f"falsified record {'detected' if after > before else 'NOT DETECTED'}: {expected_check}")
        is_passed &= after > before
    print("PASSED" if is_passed else "FAILED")
    return 0 if is_passed else 1


def check_run(history: list[Operation], clock_skew_us: int) -> list[Violation]:
    return [*check_history(history, clock_skew_us), *check_saved_versions(history), *check_events(history)]


def check_saved_versions(history: list[Operation]) -> Iterator[Violation]:
    """The run is shorter than the retention period, so every saved value must still be readable."""
    reads = defaultdict(list)
    for read in select_operations(history, "get_version") + select_operations(history, "get_version", "absent"):
        reads[get_address(read), read["requested_version"]].append(read)
    for put in select_operations(history, "put"):
        version_reads = reads[get_address(put), put["version"]]
        if not version_reads:
            yield Violation("P1 version not read back", put)
        for read in version_reads:
            if read["status"] == "absent":
                yield Violation("retained version missing", read)
            elif (read["version"], read["sha256"]) != (put["version"], put["sha256"]):
                yield Violation("P1 saved value changed", read)


def check_events(history: list[Operation]) -> Iterator[Violation]:
    for operation in history:
        # An external power loss can kill a node before its supervisor.
        if operation.get("has_panic") or (operation["op"] == "node_exit" and operation["exit_code"] != -signal.SIGKILL):
            yield Violation("node crashed", operation)
        if operation.get("has_possible_loss") and operation["status"] != "refused":
            yield Violation("possible loss served", operation)
    for operation in select_operations(history, "progress", "refused"):
        yield Violation("no progress", operation)
    for problem in list_problems(history, "divergent_shard"):
        yield Violation("divergent shard", problem)


def list_problems(history: list[Operation], kind: str) -> list[Operation]:
    statuses = [command["rows"][0] for command in select_operations(history, "status command")]
    return [problem for status in statuses for problem in status["problems"] if problem["kind"] == kind]


def measure_coverage(history: list[Operation]) -> dict[str, int]:
    """Returns counts that are all positive if the run exercised its whole plan."""
    faults = Counter(fault["kind"] for fault in select_operations(history, "fault"))
    node_ends, client_ends = select_operations(history, "node_end"), select_operations(history, "client_end")
    refusals = [listing for listing in select_operations(history, "range", "refused") if "has_possible_loss" in listing]
    return {
        "all nodes finished": len({end["node"] for end in node_ends}) == plan.LAB_COUNT * plan.NODES_PER_LAB,
        "all clients finished": {end["client_count"] for end in client_ends} == {len(client_ends)},
        **{f"nodes with fault {kind.name}": faults[kind.name] for kind in plan.FaultKind},
        **{f"nodes that sent {lie}": sum(lie in end["lies"] for end in node_ends) for lie in plan.LIES},
        **{
            f"successful {name}": len(select_operations(history, name))
            for name in ("put", "delete", "get", "range", "history", "task", "equivocate", "evidence", "gc command")
        },
        **{f"reports of {kind}": len(list_problems(history, kind)) for kind in ("wrong_clock", "quarantined_data")},
        "complete recounts": sum(tally["is_complete_recount"] for tally in select_operations(history, "tier")),
        "refusals for a possible loss": sum("accept-loss" in listing["error"] for listing in refusals),
        **measure_group_coverage(history),
    }


def measure_group_coverage(history: list[Operation]) -> dict[str, int]:
    """Compares the sampled keys' locations before the upgrade with those after the load."""
    locations = defaultdict(list)
    for command in sorted(select_operations(history, "locate command"), key=lambda command: command["started_us"]):
        locations[command["lab"], command["arguments"][1]].append(command["rows"][0])
    group_shards = defaultdict(set)
    for (lab, _), samples in locations.items():
        if samples[-1].get("group") is not None:
            group_shards[lab, samples[-1]["group"]].add(samples[-1]["range"])
    pairs = [(samples[0], samples[-1]) for samples in locations.values()]
    return {
        "sampled keys in a shard that split": sum(old["range"] != new["range"] for old, new in pairs),
        "sampled keys that moved": sum(set(old["replicas"]) != set(new["replicas"]) for old, new in pairs),
        f"sampled keys in a group, of {len(pairs)}": sum(new.get("group") is not None for _, new in pairs),
        "groups with several sampled shards": sum(len(shards) > 1 for shards in group_shards.values()),
    }


if __name__ == "__main__":
    sys.exit(main())
