"""Determines why a wrapper's finalizer runs, and so whether its file may be incomplete."""

import contextlib
import enum
import gc
import sys
import threading
from types import TracebackType

from jesper._callers import get_package, iterate_frames
from jesper._native import is_collecting_cycles, is_deallocating, is_deallocation_postponed, record_collection_phase

# Most exceptions use the deallocator of one of these classes. `SystemExit` has its own.
ERROR_CLASSES: list[type] = [BaseException, AttributeError, ImportError, OSError, UnicodeEncodeError]

_has_program_failed = False

gc.callbacks.append(record_collection_phase)


class DropCause(enum.Enum):
    # An ordinary statement or return has released the last reference.
    PROGRAM = enum.auto()
    # An exception has released it, or a reference cycle, which can contain an exception.
    FAILURE = enum.auto()
    # The interpreter is exiting with a status that is not known yet.
    EXIT = enum.auto()


def find_drop_cause() -> DropCause:
    if _has_program_failed or is_deallocating(ERROR_CLASSES):
        return DropCause.FAILURE
    if sys.is_finalizing():
        return DropCause.EXIT
    if is_deallocating([TracebackType]) or is_deallocation_postponed():
        return DropCause.EXIT if has_script_ended() else DropCause.FAILURE
    return DropCause.FAILURE if is_collecting_cycles() else DropCause.PROGRAM


def has_script_ended() -> bool:
    """Python releases the traceback of `SystemExit` in this state, before it calls the `atexit` handlers."""
    return (
        threading.get_ident() == threading.main_thread().ident
        and getattr(sys, "last_value", None) is None
        and all(get_package(frame) == "jesper" for frame in iterate_frames())
    )


def record_program_failure() -> None:
    """Python clears `sys.last_value` before it finalizes the files that are still open."""
    global _has_program_failed
    _has_program_failed = getattr(sys, "last_value", None) is not None


def release_aborted_frames() -> None:
    """Drops the files that only stored exceptions hold. Python's last collection would mix them with finished ones."""
    global _has_program_failed
    previous_value, _has_program_failed = _has_program_failed, True
    try:
        for traceback in [entry for entry in gc.get_objects() if type(entry) is TracebackType]:
            # A daemon thread can still execute the frame.
            with contextlib.suppress(RuntimeError):
                traceback.tb_frame.clear()
    finally:
        _has_program_failed = previous_value
