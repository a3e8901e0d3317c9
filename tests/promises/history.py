"""Reads recorded histories and reduces each operation to what it shows about single keys."""

import gzip
import json
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# One JSON object of a trace or history. Times are Unix microseconds.
Operation = dict[str, Any]
# Owner index, namespace and key.
Address = tuple[int, str, str]

WRITE_OPERATIONS = ("put", "delete")
ANSWERED_STATUSES = ("ok", "absent", "conflict")


@dataclass(slots=True)
class Observation:
    """`version` was the key's latest version at some time during `operation`."""

    operation: Operation
    version: int
    is_live: bool | None

    @property
    def is_write(self) -> bool:
        return self.operation["op"] in WRITE_OPERATIONS and self.operation["status"] == "ok"


def read_operations(path: Path) -> list[Operation]:
    """Reads a JSON Lines file, compressed if its suffix is `.gz`. Client numbers are local to an operation's `source`."""
    content = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
    lines = content.decode("utf-8-sig").split("\n")
    return [{"source": str(path), **json.loads(line)} for line in lines if line.strip()]


def write_operations(path: Path, operations: Iterable[Operation]) -> None:
    content = "".join(json.dumps(operation) + "\n" for operation in operations).encode()
    path.write_bytes(gzip.compress(content, compresslevel=6) if path.suffix == ".gz" else content)


def select_operations(history: Iterable[Operation], name: str, status: str = "ok") -> list[Operation]:
    return [operation for operation in history if (operation["op"], operation["status"]) == (name, status)]


def get_owner(operation: Operation) -> int:
    return int(operation["owner" if "owner" in operation else "lab"])


def get_address(operation: Operation) -> Address:
    return get_owner(operation), operation["namespace"], operation["key"]


def list_observations(operation: Operation) -> Iterator[tuple[Address, Observation]]:
    name, status = operation["op"], operation["status"]
    if status not in ANSWERED_STATUSES:
        return
    if name == "range":
        for key, version in zip(operation.get("keys", []), operation.get("versions", []), strict=True):
            yield (get_owner(operation), operation["namespace"], key), Observation(operation, version, True)
    elif name in ("put", "delete", "get", "history"):
        is_live = None if name == "history" or status == "conflict" else name != "delete" and status == "ok"
        yield get_address(operation), Observation(operation, operation.get("version", 0), is_live)
