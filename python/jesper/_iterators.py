"""Iterators over native streams.

They are not generators, because a generator ends after an exception, and its listing would then appear complete.
"""

from collections import deque
from collections.abc import AsyncIterator, Iterator
from typing import TypeVar

from jesper._event_loop import run_operation
from jesper._native import Stream

Item = TypeVar("Item")


class StreamIterator(Iterator[Item]):
    def __init__(self, stream: "Stream[list[Item]]") -> None:
        self._stream = stream
        self._items: deque[Item] = deque()

    def __next__(self) -> Item:
        while not self._items:
            if (batch := self._stream.read_batch().wait()) is None:
                raise StopIteration
            self._items.extend(batch)
        return self._items.popleft()


class AsyncStreamIterator(AsyncIterator[Item]):
    def __init__(self, stream: "Stream[list[Item]]") -> None:
        self._stream = stream
        self._items: deque[Item] = deque()

    async def __anext__(self) -> Item:
        while not self._items:
            if (batch := await run_operation(self._stream.read_batch())) is None:
                raise StopAsyncIteration
            self._items.extend(batch)
        return self._items.popleft()
