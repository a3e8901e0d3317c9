"""The fsspec transaction, which commits the changes of its calls in their order."""

import contextlib
import itertools
from collections import deque
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any, Self

from fsspec.asyn import _run_coros_in_chunks, get_loop, sync
from fsspec.transaction import Transaction

from jesper._event_loop import run_operation
from jesper._native import Operation, Saved, StagedWrite, get_fork_depth
from jesper._unsaved_files import check_at_exit, report_unsaved_file
from jesper.errors import InvalidArgumentError, JesperError
from jesper.filesystem._files import (
    UNFINISHED_TRANSACTION_REASON,
    TransactionalWriter,
    discard_open_writers,
    sequence_numbers,
)

_current_batch: ContextVar[object] = ContextVar("current_batch", default=None)


@dataclass(frozen=True)
class KeyChange:
    """A write or a deletion that has not been committed."""

    address: str
    create_operation: Callable[[], "Operation[Saved]"]
    convert_errors: Callable[[], contextlib.AbstractContextManager[None]] = contextlib.nullcontext
    staged_write: StagedWrite | None = None
    is_deletion: bool = False
    batch: object = field(default_factory=lambda: _current_batch.get() or object())
    sequence_number: int = field(default_factory=lambda: next(sequence_numbers))

    async def commit(self) -> None:
        with self.convert_errors():
            await run_operation(self.create_operation())

    def discard(self) -> None:
        if self.staged_write is not None:
            self.staged_write.discard().wait()


@contextlib.contextmanager
def group_changes() -> Iterator[None]:
    """The changes of the block have no order among themselves, so a transaction commits them concurrently."""
    token = _current_batch.set(object())
    try:
        yield
    finally:
        _current_batch.reset(token)


@dataclass
class DeferredChanges:
    """The addresses that a transaction will change."""

    existence_by_address: dict[str, bool] = field(default_factory=dict)
    # As on other file systems, reads see the previous values of files that `open` writes.
    opened_addresses: set[str] = field(default_factory=set)

    def list_changes(self, prefix: str) -> dict[str, bool]:
        changes = self.existence_by_address.copy()
        return {address: exists for address, exists in changes.items() if address.startswith(prefix)}

    def require_unchanged(self, address: str) -> None:
        if address in self.existence_by_address:
            raise create_order_error(address)

    def require_unchanged_prefix(self, prefix: str) -> None:
        for address in self.list_changes(prefix):
            raise create_order_error(address)

    def require_unopened(self, is_selected: Callable[[str], bool]) -> None:
        for address in filter(is_selected, self.opened_addresses.copy()):
            raise create_order_error(address)


class FileTransaction(Transaction):  # type: ignore[misc]  # fsspec has no type annotations.
    """A nested `with` block is a part of the outer transaction."""

    fs: Any
    files: deque[Any]
    aborted_filesystem: object = None

    def __init__(self, filesystem: object, **options: object) -> None:
        super().__init__(filesystem, **options)
        self._reset_state()

    def __enter__(self) -> Self:
        self.start()
        self._depth += 1
        return self

    def __exit__(self, error_type: type[BaseException] | None, *details: object) -> None:
        self._depth -= 1
        self._has_failed |= error_type is not None
        if self._depth == 0:
            self.complete(commit=not self._has_failed)
            if self._has_failed and error_type is None:
                raise JesperError("the transaction is not saved, because a nested transaction has failed")

    def start(self) -> None:
        if not self.fs._intrans:
            self._reset_state()
        self.fs._intrans = True
        _entered_transactions.set((*_entered_transactions.get(), self))

    def add_change(self, change: KeyChange) -> None:
        check_at_exit(self)
        self.files.append(change)
        self.changes.existence_by_address[change.address] = not change.is_deletion
        if self.fs is None:
            raise JesperError(f"{change.address!r} may be unchanged, because another thread has ended the transaction")

    def complete(self, commit: bool = True) -> None:
        """Ends the transaction first, so that no later call joins it."""
        _entered_transactions.set(tuple(entry for entry in _entered_transactions.get() if entry is not self))
        if self.fs is not None:
            self.aborted_filesystem = None if commit else self.fs
            self.fs._intrans, self.fs._transaction, self.fs = False, None, None
        queue, self.files = self.files, deque()
        self._complete_entries(list(queue), commit)

    def _abandon_contents(self) -> None:
        """A file that `open` has returned reports itself."""
        if self._fork_depth == get_fork_depth():
            queue, self.files = self.files, deque()
            for address in sorted({entry.address for entry in queue if isinstance(entry, KeyChange)}):
                report_unsaved_file(address, UNFINISHED_TRANSACTION_REASON)

    def _complete_entries(self, entries: list[Any], commit: bool) -> None:
        try:
            if commit:
                commit_entries(sorted(entries, key=lambda entry: entry.sequence_number))
                entries.clear()
        finally:
            for entry in entries:
                entry.discard()

    def _reset_state(self) -> None:
        self.files = deque()
        self.changes = DeferredChanges()
        self._fork_depth = get_fork_depth()
        self._depth = 0
        self._has_failed = False


_entered_transactions: ContextVar[tuple[FileTransaction, ...]] = ContextVar("entered_transactions", default=())


def require_no_aborted_transaction(filesystem: object) -> None:
    """After Ctrl-C, a blocking call continues on the I/O thread, with a copy of its caller's context."""
    if any(transaction.aborted_filesystem is filesystem for transaction in _entered_transactions.get()):
        raise JesperError("the write is not saved, because the transaction in which it started has failed")


def commit_entries(entries: list[Any]) -> None:
    discard_open_writers([entry for entry in entries if isinstance(entry, TransactionalWriter)])
    for _, group in itertools.groupby(entries, lambda entry: getattr(entry, "batch", entry)):
        batch = list(group)
        if isinstance(batch[0], KeyChange):
            commits = [change.commit() for change in batch]
            for error in sync(get_loop(), _run_coros_in_chunks, commits, nofiles=True, return_exceptions=True):
                if error is not None:
                    raise error
        # The program has already received the error of a failed writer.
        elif getattr(batch[0], "_failure", None) is None:
            batch[0].commit()


def create_order_error(address: str) -> InvalidArgumentError:
    return InvalidArgumentError(
        f"the call depends on {address!r}, which this transaction changes only at its end; "
        "make the call before that change or after the transaction"
    )
