"""Wrong wall clocks of nodes."""

from pathlib import Path


def shift_clock(pool, node, offset_seconds):
    """Shifts the wall clock of `node` from its next start on."""
    pool.environments[node] = build_clock_environment(offset_seconds)


def build_clock_environment(offset_seconds):
    """The `faketime` command names a semaphore after its process id, which concurrent tests can share."""
    (library, *_) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    return {
        "LD_PRELOAD": str(library),
        "FAKETIME": f"{offset_seconds:+}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
