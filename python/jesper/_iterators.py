"""Iterators over native streams.

They are not generators, because a generator ends after an exception, and its listing would then appear complete.
They index and delete instead of calling `popleft`, because CPython runs signal handlers after a built-in call, and a
handler's exception would drop the item.
"""

from collections import deque
from collections.abc import AsyncIterator, Iterator
from typing import TypeVar

from jesper._event_loop import run_operation
from jesper._native import Stream

Item = TypeVar("Item")


class StreamIterator(Iterator[Item]):
    def __init__(self, stream: "Stream[Item]") -> None:
        self._stream = stream
        self._items: deque[Item] = deque()

    def __next__(self) -> Item:
        while not self._items:
            if not self._stream.read_batch(self._items).wait():
                raise StopIteration
        item = self._items[0]
        del self._items[0]
        return item


class AsyncStreamIterator(AsyncIterator[Item]):
    def __init__(self, stream: "Stream[Item]") -> None:
        self._stream = stream
        self._items: deque[Item] = deque()

    async def __anext__(self) -> Item:
        while not self._items:
            if not await run_operation(self._stream.read_batch(self._items)):
                raise StopAsyncIteration
        item = self._items[0]
        del self._items[0]
        return item


class ValueIterator(Iterator[bytes]):
    """The pieces of one version. `is_stale` is as in `Object`, and true until the first `next` has opened the value."""

    def __init__(self, stream: "Stream[tuple[bytes, bool]]") -> None:
        self.is_stale = True
        self._pieces = StreamIterator(stream)

    def __next__(self) -> bytes:
        piece = b""
        while not piece:
            piece, self.is_stale = self._pieces.__next__()
        return piece


class AsyncValueIterator(AsyncIterator[bytes]):
    """As `ValueIterator`."""

    def __init__(self, stream: "Stream[tuple[bytes, bool]]") -> None:
        self.is_stale = True
        self._pieces = AsyncStreamIterator(stream)

    async def __anext__(self) -> bytes:
        piece = b""
        while not piece:
            piece, self.is_stale = await self._pieces.__anext__()
        return piece
