"""Changes single records of a real history, so that a run shows that its checks can fail on its own data."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from checker import MAX_EVIDENCE_DELAY_US
from history import Operation, get_owner

FORGED_SHA256 = "0" * 64


class Falsification(NamedTuple):
    """Sets `fields` in the last record of operation `name` that has `status` and satisfies `condition`."""

    expected_check: str
    name: str
    fields: Operation
    condition: Callable[[Operation], object] = lambda _: True
    status: str = "ok"


FALSIFICATIONS = (
    Falsification("P1 too few receipts", "put", {"receipt_count": 2}),
    Falsification("P1 saved value changed", "get_version", {"sha256": FORGED_SHA256}),
    Falsification("P1 version not read back", "get_version", {"status": "refused"}),
    Falsification("P2 stale read", "get", {"version": 1}, lambda get: get["version"] > 1),
    Falsification("P2 false history", "history", {"versions": []}),
    Falsification("P3 omitted key", "range", {"keys": [], "versions": []}, lambda listing: listing["keys"]),
    Falsification("P4 forged value", "get", {"sha256": FORGED_SHA256}),
    Falsification("P4 inflated count", "tier", {"counts": [2**32]}),
    Falsification("P4 lost count", "tier", {"counts": []}, lambda tally: tally["is_complete_recount"]),
    Falsification("P5 late evidence", "equivocate", {"finished_us": -MAX_EVIDENCE_DELAY_US}),
    Falsification("P5 honest lab convicted", "evidence", {"offenders": [0]}),
    Falsification("P5 lost evidence", "evidence", {"offenders": []}),
    Falsification("retained version missing", "get_version", {"status": "absent"}),
    Falsification("possible loss served", "range", {"status": "ok"}, lambda row: "has_possible_loss" in row, "refused"),
    Falsification("no progress", "progress", {"status": "refused"}),
    Falsification("node crashed", "node_end", {"has_panic": True}),
)


def list_falsifications(history: list[Operation]) -> Iterator[tuple[str, list[Operation], list[Operation]]]:
    """Yields each expected check with the relevant records before and after the change; none if no record fits."""
    for expected_check, name, fields, condition, status in FALSIFICATIONS:
        candidates = [row for row in history if (row["op"], row["status"]) == (name, status) and condition(row)]
        if not candidates:
            yield expected_check, [], []
            continue
        target = max(candidates, key=lambda operation: operation["finished_us"])
        original = [operation for operation in history if get_partition(operation) == get_partition(target)]
        yield expected_check, original, [row | fields if row is target else row for row in original]


def get_partition(operation: Operation) -> int | None:
    """Each check concerns either one owner's records, or the tasks, forks and nodes of the pool."""
    return get_owner(operation) if "namespace" in operation and operation["op"] != "equivocate" else None
