"""Results other than objects and their versions."""

from dataclasses import dataclass, field
from datetime import datetime
from typing import Literal

from jesper._native import ObjectInfo, Saved, parse_address


@dataclass(frozen=True)
class Namespace:
    name: str
    is_shared: bool
    retention_seconds: float | None
    """How long a replaced or deleted version is kept. `None` keeps every version."""
    created: datetime


@dataclass(frozen=True)
class Directory:
    objects: list[ObjectInfo]
    prefixes: list[str]
    """The key prefix of each subdirectory, which ends in `/`."""


@dataclass(frozen=True)
class SnapshotInfo:
    owner: str
    name: str
    root: str
    """The citable identifier, in hexadecimal."""
    namespace: str | None
    record_count: int
    byte_count: int
    created: datetime
    prefix: str = ""
    """The snapshot has only the keys of `namespace` with this prefix."""


@dataclass(frozen=True)
class Export:
    snapshot: SnapshotInfo
    purged_count: int
    """Objects that the export replaces with a proof that the owner removed them."""
    encrypted_count: int
    """Private objects that the export holds without their keys."""
    follows_possible_loss: bool = False
    """A shard's state follows a possible loss, so it can differ from an earlier proof or snapshot."""
    has_two_shard_states: bool = False
    """The namespaces that sort before `_` and those after it are from two states of one shard."""


@dataclass(frozen=True)
class Proof:
    """What a verified file proves about a certified state, which need not be the current one."""

    kind: Literal["record", "absence", "range", "storage_receipt"]
    owner: str
    objects: list[ObjectInfo]
    """All live objects of a range in key order, or one key's proved versions from the requested one on.

    If the requested one is trimmed, the first object is a later one, and has `trimmed_before`.
    """
    _start: bytes = field(repr=False)
    _end: bytes | None = field(repr=False)
    follows_possible_loss: bool = False
    """The state follows a possible loss, so its versions can differ from those in an earlier proof."""

    def covers(self, address: str) -> bool:
        """Returns whether the proof decides `address`. A covered address that `objects` lacks had no value."""
        owner, key = parse_address(address)
        return owner == self.owner and self._start <= key and (self._end is None or key < self._end)


@dataclass(frozen=True)
class Restoration:
    key: str
    outcome: Literal["restored", "deleted", "unchanged", "no_value"]
    """After `no_value`, the key stays as it is, because it had no value at the requested time or version."""
    source_version: int | None
    saved: Saved | None
    """The new version, unless nothing was written."""


@dataclass(frozen=True)
class TaskFailure:
    index: int
    worker: str
    cause: str
    log: str


@dataclass(frozen=True)
class JobStatus:
    id: str
    name: str
    state: Literal["queued", "running", "completed", "failed", "cancelled", "deleted"]
    task_count: int
    """It is 0 while a job with `each` waits for the jobs that produce its inputs."""
    accepted_count: int
    skipped_count: int
    running_count: int
    failed_count: int
    waiting_reason: str | None
    error: str | None
    first_failure: TaskFailure | None

    @property
    def finished_count(self) -> int:
        return self.accepted_count + self.skipped_count + self.failed_count

    @property
    def has_ended(self) -> bool:
        return self.state not in ("queued", "running")

    def __str__(self) -> str:
        lines = [
            f"job {self.id[:12]} ({self.name}) {self.state}: {self.finished_count} of {self.task_count} tasks finished",
            self.error or self.waiting_reason,
        ]
        if failure := self.first_failure:
            lines.append(f"task {failure.index} failed on {failure.worker}: {failure.cause}")
            lines += [f"  {line}" for line in failure.log.splitlines()[-20:]]
        # Another lab has written the log, so its control characters must not reach a terminal.
        return "\n".join(line if line.isprintable() else repr(line)[1:-1] for line in lines if line)


@dataclass(frozen=True)
class JobResult:
    index: int
    input_address: str | None
    """The task's record of `each`."""
    files: dict[str, str]
    """The address of each file that the task has saved under `output_prefix`, by its path in `/output`."""
    stdout_address: str | None
    """The record with the standard output of a job without `output_prefix`. An empty output has none."""
    worker: str | None
    """`None` if the task was skipped, like `is_confirmed`."""
    is_confirmed: bool | None
    input_version: int | None = None
    """The version of `input_address` that the task read. The address alone names the latest one."""

    @property
    def output_addresses(self) -> list[str]:
        return [self.stdout_address] if self.stdout_address else list(self.files.values())
