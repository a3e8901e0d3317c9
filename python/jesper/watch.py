"""Iterators over a change feed."""

import os
from collections import deque
from collections.abc import AsyncIterator, Generator, Iterator
from typing import Any, Self

from jesper._event_loop import run_operation
from jesper._native import ObjectInfo, Session, save_cursor
from jesper._types import FilePath


class BaseWatch:
    """Saves a cursor only when the caller asks for the change after it, so a crash repeats changes and loses none."""

    def __init__(self, session: Session, prefix: str, cursor: FilePath | None, from_now: bool, once: bool) -> None:
        self._cursor_path = None if cursor is None else os.path.join(os.getcwd(), cursor)
        self._stream = session.watch(prefix, self._cursor_path, from_now)
        self._from_now = from_now
        self._once = once
        self._changes: deque[ObjectInfo] = deque()
        self._unsaved_cursor = b""
        self._is_caught_up = False

    def _add_batch(self, batch: tuple[list[ObjectInfo], bytes, bool] | None) -> None:
        assert batch is not None, "a feed ends only with an error"
        self._changes.extend(batch[0])
        _, self._unsaved_cursor, self._is_caught_up = batch


class Watch(BaseWatch, Iterator[ObjectInfo]):
    def __next__(self) -> ObjectInfo:
        while not self._changes:
            if self._cursor_path and self._unsaved_cursor:
                save_cursor(self._cursor_path, self._unsaved_cursor).wait()
                self._unsaved_cursor = b""
            if self._once and self._is_caught_up:
                raise StopIteration
            self._add_batch(self._stream.read_batch().wait())
        return self._changes.popleft()

    def _wait_until_started(self) -> Self:
        while self._from_now and not self._is_caught_up:
            self._add_batch(self._stream.read_batch().wait())
        return self


class AsyncWatch(BaseWatch, AsyncIterator[ObjectInfo]):
    async def __anext__(self) -> ObjectInfo:
        while not self._changes:
            if self._cursor_path and self._unsaved_cursor:
                await run_operation(save_cursor(self._cursor_path, self._unsaved_cursor))
                self._unsaved_cursor = b""
            if self._once and self._is_caught_up:
                raise StopAsyncIteration
            self._add_batch(await run_operation(self._stream.read_batch()))
        return self._changes.popleft()

    def __await__(self) -> Generator[Any, None, Self]:
        return self._wait_until_started().__await__()

    async def _wait_until_started(self) -> Self:
        while self._from_now and not self._is_caught_up:
            self._add_batch(await run_operation(self._stream.read_batch()))
        return self
