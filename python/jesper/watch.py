"""Iterators over a change feed. See `_iterators` for how they survive an exception."""

import os
from collections import deque
from collections.abc import AsyncIterator, Generator, Iterator
from typing import Any, Self

from jesper._event_loop import run_operation
from jesper._native import ObjectInfo, Operation, Session, save_cursor
from jesper._types import FilePath


class BaseWatch:
    """Saves a cursor only when the caller asks for the change after it, so a crash repeats changes and loses none."""

    def __init__(self, session: Session, prefix: str, cursor: FilePath | None, from_now: bool, once: bool) -> None:
        self._cursor_path = None if cursor is None else os.path.join(os.getcwd(), cursor)
        self._stream = session.watch(prefix, self._cursor_path, from_now)
        self._from_now = from_now
        self._once = once
        # Each batch has its remaining changes, the cursor after them, and whether the feed has caught up.
        self._batches: deque[tuple[list[ObjectInfo], bytes, bool]] = deque()
        self._saved_cursor = b""
        self._has_ended = False

    def _plan_start(self) -> "Iterator[Operation[Any]]":
        """Yields the operations that fix the start of a watch with `from_now`, and save it."""
        if self._from_now:
            while not (self._batches and self._batches[-1][2]):
                yield self._stream.read_batch(self._batches)
            changes, cursor, _ = self._batches[0]
            if not changes:
                yield from self._plan_save(cursor)

    def _plan_advance(self) -> "Iterator[Operation[Any]]":
        """Yields the operations that read a batch, or that complete a first batch without remaining changes."""
        if not self._batches:
            yield self._stream.read_batch(self._batches)
        elif not (batch := self._batches[0])[0]:
            _, cursor, is_caught_up = batch
            yield from self._plan_save(cursor)
            if self._once and is_caught_up:
                self._has_ended = True
            # Another thread or task can have removed the batch during the save.
            elif self._batches and self._batches[0] is batch:
                del self._batches[0]

    def _plan_save(self, cursor: bytes) -> "Iterator[Operation[None]]":
        if self._cursor_path and cursor != self._saved_cursor:
            yield save_cursor(self._cursor_path, cursor)
            self._saved_cursor = cursor


class Watch(BaseWatch, Iterator[ObjectInfo]):
    def __next__(self) -> ObjectInfo:
        while not (self._batches and (changes := self._batches[0][0])):
            if self._has_ended:
                raise StopIteration
            for operation in self._plan_advance():
                operation.wait()
        change = changes[0]
        del changes[0]
        return change

    def _wait_until_started(self) -> Self:
        for operation in self._plan_start():
            operation.wait()
        return self


class AsyncWatch(BaseWatch, AsyncIterator[ObjectInfo]):
    async def __anext__(self) -> ObjectInfo:
        while not (self._batches and (changes := self._batches[0][0])):
            if self._has_ended:
                raise StopAsyncIteration
            for operation in self._plan_advance():
                await run_operation(operation)
        change = changes[0]
        del changes[0]
        return change

    def __await__(self) -> Generator[Any, None, Self]:
        return self._wait_until_started().__await__()

    async def _wait_until_started(self) -> Self:
        for operation in self._plan_start():
            await run_operation(operation)
        return self
