"""Shows that each check fails on a history that breaks it, and accepts legal concurrency."""

import pytest

from checker import check_history


def create_operation(name, second, **fields):
    times = {"started_us": second * 1_000_000, "finished_us": second * 1_000_000 + 1000}
    defaults = {"lab": 0, "client": second, "namespace": "n", "key": "k", "status": "ok"}
    return {"op": name} | times | defaults | fields


def create_put(second, version, sha256, **fields):
    return create_operation("put", second, version=version, sha256=sha256, receipt_labs=[1, 2, 3]) | fields


def create_get(second, version, sha256, **fields):
    return create_operation("get", second, version=version, sha256=sha256, **fields)


def create_range(second, keys, **fields):
    return create_operation("range", second, start="", end=None, keys=keys, versions=[2] * len(keys)) | fields


def create_task(second, **fields):
    return create_operation("task", second, task="t", worker=1, credited_worker=1, sha256="r") | fields


def create_recount(second, counts):
    return create_operation("tier", second, counts=counts, is_complete_recount=True)


VALID_HISTORY = [
    create_put(1, 1, "a", counter=[1, 5, 0]),
    create_put(3, 2, "b"),
    create_get(5, 2, "b"),
    create_range(6, ["k"]),
    create_task(7),
    create_task(8, worker=2),
    create_recount(9, [0, 1, 0]),
    create_operation("equivocate", 9, lab=5, evidence={"all_labs_us": 10_000_000}),
]

VIOLATIONS = [
    ("P1 too few receipts", create_put(10, 3, "c", receipt_labs=[0, 1, 2, 2])),
    ("P1 too few receipts", create_put(10, 3, "c", receipt_count=2)),
    ("P1 write order", create_put(10, 1, "c")),
    ("P1 version saved twice", create_put(3, 2, "b")),
    ("P1 applied twice", create_get(10, 3, "b")),
    ("P1 not read back", create_put(10, 3, "c")),
    ("P2 stale read", create_get(10, 1, "a")),
    ("P2 stale read", create_operation("get", 10, status="absent")),
    ("P2 client regression", create_get(10, 1, "a", client=5, allow_stale=True)),
    ("P2 compare-and-set", create_put(10, 3, "c", if_version=1)),
    ("P2 compare-and-set", create_put(10, 2, "c", if_version=2, status="conflict")),
    ("P2 version changed", create_get(10, 2, "a")),
    ("P2 version changed", create_operation("get", 10, status="absent", version=2)),
    ("P2 counter order", create_get(10, 2, "b", counter=[1, 4, 0])),
    ("P2 false history", create_operation("history", 10, version=2, versions=[2])),
    ("P2 false history", create_operation("history", 10, version=2, versions=[1, 2], liveness=[False, True])),
    ("P3 omitted key", create_range(10, [])),
    ("P3 malformed range", create_range(10, ["k", "k"])),
    ("P3 malformed range", create_range(10, ["k"], end="k")),
    ("P4 forged value", create_get(10, 2, "forged")),
    ("P4 version without a write", create_range(10, ["k", "unwritten"])),
    ("P4 two work receipts", create_task(10, sha256="other")),
    ("P4 wrong worker", create_task(10, credited_worker=3)),
    ("P4 inflated count", create_recount(10, [0, 1, 1])),
    ("P4 lost count", create_recount(10, [0, 0, 0])),
    ("P5 honest lab convicted", create_operation("get", 10, status="forked")),
    ("P5 honest lab convicted", create_operation("evidence", 10, offenders=[1, 5])),
    ("P5 late evidence", create_operation("equivocate", 10, evidence={"all_labs_us": 41_000_000})),
    ("P5 late evidence", create_operation("equivocate", 10, evidence={"all_labs_us": None})),
    ("P5 lost evidence", create_operation("evidence", 50, offenders=[])),
    ("offline verification", create_get(10, 2, "b", is_verified=False)),
]

LEGAL_ADDITIONS = {
    "nothing": [],
    "old value during the write": [create_get(3, 1, "a", client=99)],
    "labelled stale read by a new client": [create_get(10, 1, "a", allow_stale=True)],
    "refused put applies late": [
        create_put(10, 0, "c", status="refused"),
        create_get(11, 2, "b"),
        create_get(12, 3, "c"),
    ],
    "refused delete applies": [create_operation("delete", 10, status="refused"), create_range(11, [])],
    "conflict": [create_put(10, 2, "c", if_version=1, status="conflict")],
}


@pytest.mark.parametrize(("expected_check", "operation"), VIOLATIONS)
def test_check_fails(expected_check, operation):
    assert expected_check in [violation.check for violation in check_history([*VALID_HISTORY, operation])]


@pytest.mark.parametrize("name", LEGAL_ADDITIONS)
def test_legal_history_passes(name):
    assert check_history(VALID_HISTORY + LEGAL_ADDITIONS[name]) == []


def test_clock_skew_excuses_only_other_clients():
    assert check_history([*VALID_HISTORY, create_get(4, 1, "a")], clock_skew_us=1_500_000) == []
    assert check_history([*VALID_HISTORY, create_get(4, 1, "a", client=3)], clock_skew_us=1_500_000) != []
