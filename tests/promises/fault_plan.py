"""The schedule that every machine of a promise check follows by its own clock. Times are seconds from the start.

The faults stay within the trust model. An undetected old disk counts as a liar, so only one lab has one, and the
lying lab starts later. That lab also forks, so no shard has two liars. Nodes report evidence times by their own
clocks, so the clocks are right again before the first fork.
"""

import time
from dataclasses import dataclass
from enum import Enum, auto
from typing import NamedTuple

from command_client import get_time_seconds

LAB_COUNT = 10
NODES_PER_LAB = 4
LYING_LAB = LAB_COUNT - 1
LIES = ("stale-heads", "omitted-records", "rewritten-history", "forged-receipts")
LIMITS = {"split_record_count": 50, "repair_grace_ms": 15_000, "audit_interval_ms": 1000}

OLD_LOAD_START = 10
UPGRADE_STOP = 30
UPGRADE_START = 32
LOAD_START = 38
FORK_START = 112
FORK_END = 140
LOAD_END = 150
READ_BACK_START = 162
MASS_LOSS = 195
DEFAULT_DURATION = 240

DAY_SECONDS = 86_400
ALL_NODES = tuple(range(NODES_PER_LAB))
ALL_LABS = tuple(range(LAB_COUNT))


class FaultKind(Enum):
    KILL = auto()
    PAUSE = auto()
    LIE = auto()
    SHIFT_CLOCK = auto()
    BACK_UP_DISK = auto()
    RESTORE_DISK = auto()
    EMPTY_DISK = auto()
    DAMAGE_DISK = auto()


DISK_FAULT_KINDS = (FaultKind.BACK_UP_DISK, FaultKind.RESTORE_DISK, FaultKind.EMPTY_DISK, FaultKind.DAMAGE_DISK)


class Fault(NamedTuple):
    """A disk fault happens once between `start` and `end`. Any other lasts for that interval."""

    kind: FaultKind
    start: int
    end: int
    labs: tuple[int, ...]
    node_indexes: tuple[int, ...] = ALL_NODES
    clock_offset_seconds: int = 0
    lies: tuple[str, ...] = ()


FAULTS = (
    Fault(FaultKind.KILL, UPGRADE_STOP, UPGRADE_START, ALL_LABS),
    Fault(FaultKind.KILL, 44, 49, (0, 5), (0, 2)),
    Fault(FaultKind.BACK_UP_DISK, 46, 54, (1,)),
    Fault(FaultKind.PAUSE, 51, 57, (3, 6), (0, 1)),
    Fault(FaultKind.RESTORE_DISK, 58, 64, (1,)),
    Fault(FaultKind.SHIFT_CLOCK, 62, 84, (3,), clock_offset_seconds=400 * DAY_SECONDS),
    Fault(FaultKind.SHIFT_CLOCK, 62, 84, (4,), clock_offset_seconds=-400 * DAY_SECONDS),
    # Longer than `repair_grace_ms`, so that its replicas move away and back.
    Fault(FaultKind.KILL, 64, 88, (7,), (1,)),
    Fault(FaultKind.EMPTY_DISK, 78, 84, (2,), (0, 1, 2)),
    Fault(FaultKind.DAMAGE_DISK, 78, 84, (2,), (3,)),
    Fault(FaultKind.SHIFT_CLOCK, 94, 102, ALL_LABS, clock_offset_seconds=400 * DAY_SECONDS),
    # A stale head needs a repeated query, so a node that selects among all lies rarely sends one.
    Fault(FaultKind.LIE, 108, MASS_LOSS - 10, (LYING_LAB,), (0, 1), lies=("stale-heads",)),
    Fault(FaultKind.LIE, 108, MASS_LOSS - 10, (LYING_LAB,), (2, 3), lies=LIES),
    Fault(FaultKind.KILL, 120, 127, (0,)),
    Fault(FaultKind.PAUSE, 132, 138, (4, 8), (1, 2)),
    # Some shards lack a quorum for longer than the clients' timeout, so refused writes can apply later.
    Fault(FaultKind.KILL, 140, 153, (2, 3, 6)),
    # The pool is idle, so the remaining replicas hold every write but cannot prove it.
    Fault(FaultKind.EMPTY_DISK, MASS_LOSS, MASS_LOSS + 5, (5, 6, 7)),
)
# `jesper status` must report the wrong clocks and the quarantine.
STATUS_TIMES = (70, 76, 90)
# Each owner runs `jesper gc` while all nodes' clocks are past the retention period.
COLLECTION_TIME = 96


@dataclass(frozen=True)
class PlanClock:
    start_unix_seconds: int

    def get_elapsed_seconds(self) -> float:
        return get_time_seconds() - self.start_unix_seconds

    def sleep_until(self, seconds: float) -> None:
        time.sleep(max(0, seconds - self.get_elapsed_seconds()))


def list_active_faults(lab: int, node_index: int, seconds: float) -> list[Fault]:
    selected = (fault for fault in FAULTS if lab in fault.labs and node_index in fault.node_indexes)
    return [fault for fault in selected if fault.start <= seconds < fault.end]
