"""Reports the output that a process loses without an exception, on standard error and in its exit status."""

import atexit
import functools
import os
import sys
import weakref
from collections.abc import Callable
from typing import NoReturn, Protocol

from jesper._native import get_fork_depth, has_exit_failure, set_exit_failure


class PendingOutput(Protocol):
    def _abandon_contents(self) -> None:
        """Calls `report_unsaved_file` once for each file that this process has neither saved nor discarded."""


_pending_outputs: weakref.WeakSet[PendingOutput] = weakref.WeakSet()


class _ExitReporter:
    """Python does not finalize every object at exit, such as the stream of a log handler."""

    def __del__(self) -> None:
        _abandon_pending_outputs()


def check_at_exit(output: PendingOutput) -> None:
    _pending_outputs.add(output)
    _register_exit_reporter(get_fork_depth())
    _wrap_immediate_exit()


def report_unsaved_file(address: str, reason: str) -> None:
    set_exit_failure(True)
    print_unsaved_file(address, reason)


def print_unsaved_file(address: str, reason: str, scope: str = "") -> None:
    """A warning could be filtered out, and would be shown only once for each address."""
    print(f"jesper: {address!r} is not saved{scope}, because {reason}", file=sys.stderr, flush=True)


def _abandon_pending_outputs() -> None:
    for output in list(_pending_outputs):
        output._abandon_contents()


@functools.cache
def _register_exit_reporter(fork_depth: int) -> None:
    """`atexit` releases the reporter after its last handler, which can still close a file.

    A child of `multiprocessing` drops the handlers of its parent, so each `fork_depth` has its own reporter.
    """
    atexit.register(id, _ExitReporter())


@functools.cache
def _wrap_immediate_exit() -> None:
    """A forked worker of `multiprocessing` ends with `os._exit`, which runs no exit handler."""
    os._exit = functools.partial(_exit_immediately, os._exit)


def _exit_immediately(original: Callable[[int], NoReturn], status: int) -> NoReturn:
    try:
        _abandon_pending_outputs()
    finally:
        original(1 if status % 256 == 0 and has_exit_failure() else status)
