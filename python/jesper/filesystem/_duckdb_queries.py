"""Makes all opens of a path in one DuckDB statement read one version.

DuckDB reads a file's footer or dialect while it binds a statement, closes the file, and opens it again for the scan.
No argument names the statement. Each bind starts with `glob`, so the first open after a `glob` selects the version.
"""

import os
import sys
import threading
from collections.abc import Iterable
from dataclasses import dataclass, field
from types import FrameType

from jesper._callers import get_package, iterate_frames
from jesper._duckdb import create_changed_error


@dataclass
class Statement:
    """The binds that one call into DuckDB makes before its scan. On one of DuckDB's own threads, `call` is None."""

    thread_id: int
    call: object
    has_started_scan: bool = False


@dataclass
class Binding:
    """The versions that `statement` has bound at one path. A self-join binds a path twice."""

    statement: Statement
    value_ids: set[str] = field(default_factory=set)
    is_pending: bool = True


class QueryVersions:
    """The versions on which the statements of one file system depend."""

    def __init__(self) -> None:
        self._locks_by_pid: dict[int, threading.RLock] = {}
        self._statements_by_thread_id: dict[int, Statement] = {}
        # The latest binding is last.
        self._bindings_by_address: dict[str, list[Binding]] = {}

    def record_glob(self, addresses: Iterable[str]) -> None:
        thread_id, call = threading.get_ident(), identify_duckdb_call()
        with self._get_lock():
            statement = self._statements_by_thread_id.get(thread_id)
            if statement is None or call is None or statement.call != call or statement.has_started_scan:
                statement = self._statements_by_thread_id[thread_id] = Statement(thread_id, call)
            for address in addresses:
                bindings = list(filter(self._is_current, self._bindings_by_address.get(address, [])))
                binding = next((entry for entry in bindings if entry.statement is statement), Binding(statement))
                binding.is_pending = True
                self._bindings_by_address[address] = [*(entry for entry in bindings if entry is not binding), binding]

    def require_bound_version(self, address: str, value_id: str) -> None:
        """Raises if a statement for which this thread can be opening `address` has bound another version."""
        with self._get_lock():
            bindings, has_conflict = self._bindings_by_address.get(address, []), False
            # A thread of the program works only for its own statement, and DuckDB's threads work for any.
            own_statement = self._statements_by_thread_id.get(threading.get_ident())
            own_bindings = [entry for entry in bindings if entry.statement is own_statement and entry.statement.call]
            for binding in own_bindings or bindings:
                if binding.is_pending:
                    binding.is_pending = False
                    binding.value_ids.add(value_id)
                elif own_bindings or binding is bindings[-1] or self._is_running(binding):
                    binding.statement.has_started_scan = True
                    has_conflict |= binding.value_ids != {value_id}
        if has_conflict:
            raise create_changed_error(address)

    def _is_current(self, binding: Binding) -> bool:
        return self._statements_by_thread_id[binding.statement.thread_id] is binding.statement

    def _is_running(self, binding: Binding) -> bool:
        frame = sys._current_frames().get(binding.statement.thread_id) if self._is_current(binding) else None
        while frame is not None:
            if get_package(frame) == "duckdb" or describe_call(frame) == binding.statement.call:
                return True
            frame = frame.f_back
        return False

    def _get_lock(self) -> threading.RLock:
        """Another thread can hold the parent's lock at a fork."""
        return self._locks_by_pid.setdefault(os.getpid(), threading.RLock())


def identify_duckdb_call() -> object:
    """Returns a value that is equal only within one call from Python into DuckDB, or None without a caller."""
    callers = (frame for frame in iterate_frames() if get_package(frame) not in ("fsspec", "jesper"))
    if (frame := next((frame for frame in callers if frame.f_code.co_name != "glob"), None)) is None:
        return None
    # A later frame can have the same `id`, and a reference to this one would keep its variables alive.
    frame.f_trace = frame.f_trace or CallMarker()
    if isinstance(frame.f_trace, CallMarker) and sys.gettrace() is None:
        sys.settrace(ignore_trace_event)
    return describe_call(frame)


class CallMarker:
    """A frame's trace function until its next line, so that each iteration of a loop is another call."""

    def __call__(self, frame: FrameType, event: str, argument: object) -> None:
        frame.f_trace = None
        if sys.gettrace() is ignore_trace_event:
            sys.settrace(None)


def ignore_trace_event(frame: FrameType, event: str, argument: object) -> None:
    """Python calls a frame's trace function only while its thread has one too."""


def describe_call(frame: FrameType) -> object:
    return id(frame), frame.f_trace, frame.f_lasti
