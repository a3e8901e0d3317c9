"""Blocking file objects for values of any size."""

import asyncio
import errno
import gc
import inspect
import io
import itertools
import sys
import threading
import weakref
from collections.abc import AsyncIterable, AsyncIterator, Callable, Iterable, Iterator
from types import TracebackType
from typing import TypeVar

from jesper._callers import find_aborting_exception, find_exit_exception
from jesper._decompressors import has_unwound_stream, is_called_by_extension, list_decompressor_calls
from jesper._duckdb import is_called_by_duckdb, is_duckdb_aborting
from jesper._finalizers import count_running_finalizers
from jesper._native import CHUNK_BYTES, Reader, ReadInfo, Saved, Writer, get_fork_depth
from jesper._types import BytesLike, Readable
from jesper._unsaved_files import check_at_exit, print_unsaved_file, report_unsaved_file
from jesper.errors import InvalidArgumentError, JesperError

MAX_READ_AHEAD_BYTES = 32 * CHUNK_BYTES

Argument = TypeVar("Argument")
Result = TypeVar("Result")

_read_buffered_line = io.BufferedReader.readline


class ObjectReader(io.BufferedReader):
    """A seekable binary file with the bytes of the version `info`, whatever is written later.

    A read that raises leaves the position unchanged, so it can be repeated. A stream on top of this file, such as a
    text wrapper or decompressor, drops its own buffer then, so under one the reads fail until `seek`.
    """

    __slots__ = ("_failed_streams", "_failure", "_line_end", "_lock")

    def __init__(self, reader: Reader) -> None:
        super().__init__(_RawReader(reader))
        self._reader = reader
        self.info: ReadInfo = reader.info
        self.size = self.info.size
        self._lock = threading.RLock()
        # The position after the last iterated line, unless another call has followed. `tell` is slower than a line.
        self._line_end: int | None = None
        self._failure: BaseException | None = None
        self._is_failure_repeatable = False
        self._has_decompressor = False
        # The members of an archive share this file and seek before each read, so each has its own failure.
        self._failed_streams: weakref.WeakSet[object] = weakref.WeakSet()

    @property
    def value_id(self) -> str:
        """Identifies this version among those of all pools."""
        return self._reader.value_id

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        with self._lock:
            self._line_end = self._failure = None
            if self._failed_streams:
                calls = list_decompressor_calls()
                if not any("read" in method_name for _, method_name in calls):
                    self._failed_streams.difference_update(stream for stream, _ in calls)
            return super().seek(offset, whence)

    def read(self, size: int | None = -1, /) -> bytes:
        return self._read_atomically(super().read, size)

    def read1(self, size: int = -1, /) -> bytes:
        return self._read_atomically(super().read1, size)

    def readinto(self, buffer: BytesLike, /) -> int:
        return self._read_atomically(super().readinto, buffer)

    def readinto1(self, buffer: BytesLike, /) -> int:
        return self._read_atomically(super().readinto1, buffer)

    def readline(self, size: int | None = -1, /) -> bytes:
        return self._read_atomically(super().readline, size)

    def __next__(self) -> bytes:
        with self._lock:
            if self._failure is not None:
                self._require_repeatable_failure(self._failure)
            position = self._line_end or self.tell()
            try:
                line = _read_buffered_line(self)
                self._line_end = position + len(line)
            except BaseException as error:
                self._record_failure(error, position)
                raise
        if not line:
            raise StopIteration
        return line

    def readlines(self, hint: int = -1, /) -> list[bytes]:
        return self._read_atomically(super().readlines, hint)

    def peek(self, size: int = 0, /) -> bytes:
        return self._read_atomically(super().peek, size)

    def _read_atomically(self, read: Callable[[Argument], Result], argument: Argument) -> Result:
        """After an exception, `BufferedReader` drops the bytes that it has collected and stays past them."""
        with self._lock:
            if self._failure is not None:
                self._require_repeatable_failure(self._failure)
            if self._failed_streams and any(stream in self._failed_streams for stream, _ in list_decompressor_calls()):
                raise create_earlier_failure_error()
            position, self._line_end = self.tell(), None
            try:
                return read(argument)
            except BaseException as error:
                self._record_failure(error, position)
                raise

    def _record_failure(self, error: BaseException, position: int) -> None:
        self.seek(position)
        self._failure, self._is_failure_repeatable = error, False
        self._failed_streams.update(stream for stream, _ in list_decompressor_calls())
        has_wrapper = any(issubclass(type(layer), io.IOBase) for layer in gc.get_referrers(self))
        self._is_failure_repeatable = not (self._has_decompressor or has_wrapper or is_called_by_extension())

    def _require_repeatable_failure(self, failure: BaseException) -> None:
        if not self._is_failure_repeatable or has_unwound_stream(failure):
            self._is_failure_repeatable = False
            raise create_earlier_failure_error() from failure
        self._failure = None


class ObjectWriter(io.BufferedIOBase):
    """A binary file whose contents become one version when it is closed. `saved` is then that version.

    Only the program's `close`, also in an `except` or `finally` block, or the normal end of a `with` block saves it.
    It saves nothing if a write fails, or if any context manager closes it because its `with` block has raised. If it
    is dropped, or closed only by a finalizer, it saves nothing, names its address on standard error, and turns the
    exit status 0 of the process into 1.
    After a failed `write` or `close`, every `close` raises that error again. The `close` of a discarded file raises
    too. Threads can share it.
    """

    mode = "wb"

    def __init__(self, writer: Writer) -> None:
        self.saved: Saved | None = None
        self.address = writer.address
        self.compressor: weakref.ref[io.IOBase] | None = None
        self._writer: Writer | None = writer
        self._failure: BaseException | None = None
        self._lock = threading.RLock()
        self._buffer = bytearray()
        self._position = 0
        self._fork_depth = get_fork_depth()
        # A finalizer can save a file that it has opened itself.
        self._initial_finalizer_count = count_running_finalizers()
        self._finalizing_thread_ids: set[int] = set()
        self._is_abandoned = False
        self._is_discarded = False
        self._is_aborted = False
        # A context manager can save a file that it has opened itself, such as a report of this exception.
        self._initial_errors = (sys.exception(), find_exit_exception())
        # Why the file is not saved, while the program may not have seen the exception.
        self._unreported_reason: str | None = None
        check_at_exit(self)

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._position

    def write(self, data: BytesLike, /) -> int:
        with self._lock:
            if (writer := self._writer) is None:
                raise ValueError(f"write to closed file {self.address!r}")
            view = memoryview(data)
            try:
                self._require_own_process()
                self._write_data(writer, data, view)
            except BaseException as error:
                self._record_failure(error)
                raise
            self._position += view.nbytes
            return view.nbytes

    def close(self) -> None:
        """Returns once the value is saved."""
        with self._lock:
            # The file stays open after a finalizer's call, because the program can still hold it.
            if not self._is_closed_by_finalizer():
                self._close_explicitly()

    def discard(self) -> None:
        """Closes the file without saving it."""
        self._is_discarded |= self._writer is not None
        self._writer = self._unreported_reason = None
        super().close()

    def __exit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        if error_type is None:
            self._save_contents()
            if self._is_aborted:
                self._require_not_discarded()
        else:
            self._abort_upload(error)

    def __del__(self) -> None:
        self._abandon_contents()

    def _dealloc_warn(self, wrapper: object) -> None:
        """The finalizer of an unclosed `io` wrapper calls this before `close`."""
        self._finalizing_thread_ids.add(threading.get_ident())

    def _is_closed_by_finalizer(self) -> bool:
        if (thread_id := threading.get_ident()) in self._finalizing_thread_ids:
            self._finalizing_thread_ids.remove(thread_id)
            return True
        return self._is_abandoned or count_running_finalizers() > self._initial_finalizer_count

    def _close_explicitly(self) -> None:
        if is_duckdb_aborting():
            self.discard()
        elif self._failure is None and (error := find_aborting_exception()) is not None:
            self._abort_upload(error)
        elif self._failure is None and (error := self._find_later_exit_exception()) is not None:
            self._abort_upload(error, can_be_suppressed=True)
        else:
            self._save_contents()
            self._require_not_discarded()

    def _find_later_exit_exception(self) -> BaseException | None:
        """DuckDB closes only a complete file, which another of its threads can have opened during that `__exit__`."""
        error = find_exit_exception()
        if error is None or any(error is initial for initial in self._initial_errors) or is_called_by_duckdb():
            return None
        return error

    def _has_unsaved_contents(self) -> bool:
        return self._writer is not None

    def _abandon_contents(self) -> None:
        """The file stays open, so that the finalizers of its wrappers can write their trailers without an error."""
        if self._is_abandoned or self._fork_depth != get_fork_depth():
            return
        if self._unreported_reason is not None or self._has_unsaved_contents():
            self._is_abandoned = True
            reason = self._unreported_reason or "the program never closed it; use `with` or call `close`"
            report_unsaved_file(self.address, reason)

    def _require_own_process(self) -> None:
        if self._fork_depth != get_fork_depth():
            # The finalizer of a text wrapper ignores the exception. Its bytes can be those of the parent.
            print_unsaved_file(self.address, "a forked process cannot write its parent's file", " by this process")
            raise InvalidArgumentError(f"{self.address!r} belongs to a parent process; open it again after a fork")

    def _save_contents(self) -> None:
        with self._lock:
            if self._failure is not None:
                raise self._failure
            writer = self._writer
            try:
                self._writer = None
                super().close()
                if writer is not None:
                    self._require_own_process()
                    self._send_buffer(writer)
                    self._finish_upload(writer)
            except BaseException as error:
                self._record_failure(error)
                raise

    def _require_not_discarded(self) -> None:
        if self._is_discarded:
            raise JesperError(f"{self.address!r} is not saved, because it was discarded before this `close`")

    def _abort_upload(self, error: BaseException | None, can_be_suppressed: bool = False) -> None:
        if self._writer is None:
            if not can_be_suppressed:
                self._unreported_reason = None
            return
        self._is_aborted = True
        self._discard_with_wrappers()
        reason = f"{type(error).__name__} was raised while it was open for writing"
        if error is None or isinstance(error, SystemExit | GeneratorExit):
            # Python prints no traceback for these.
            if self._fork_depth == get_fork_depth():
                report_unsaved_file(self.address, reason)
        else:
            error.add_note(f"{self.address!r} is not saved, because {reason}")
            self._unreported_reason = reason if can_be_suppressed else None

    def _record_failure(self, error: BaseException) -> None:
        # Python ignores the exception of a finalizer or an exit handler.
        is_exiting = threading.current_thread() is threading.main_thread() and not threading.main_thread().is_alive()
        is_ignored = is_exiting or count_running_finalizers() > self._initial_finalizer_count
        if is_ignored and self._failure is None and not self._is_abandoned and self._fork_depth == get_fork_depth():
            report_unsaved_file(self.address, f"{type(error).__name__} was raised in a finalizer or at exit")
        self._failure = error
        self._discard_with_wrappers()

    def _discard_with_wrappers(self) -> None:
        self.discard()
        # A text wrapper ignores `close` once its buffer is closed.
        for wrapper in list_text_wrappers((self.compressor and self.compressor()) or self):
            vars(wrapper)["close"] = self.close

    def _write_data(self, writer: Writer, data: BytesLike, view: memoryview) -> None:
        if view.nbytes < CHUNK_BYTES and view.format == "B":
            self._buffer += view.tobytes()
            if len(self._buffer) >= CHUNK_BYTES:
                self._send_buffer(writer)
        else:
            self._send_buffer(writer)
            writer.write(data).wait()

    def _send_buffer(self, writer: Writer) -> None:
        if self._buffer:
            buffer, self._buffer = self._buffer, bytearray()
            writer.write(buffer).wait()

    def _finish_upload(self, writer: Writer) -> None:
        try:
            self.saved = writer.commit().wait()
        except BaseException as error:
            # An fsspec transaction calls this after `close`.
            self._record_failure(error)
            raise


class _RawReader(io.RawIOBase):
    """Caches whole chunks, and doubles its read-ahead while reads are sequential."""

    mode = "rb"

    def __init__(self, reader: Reader) -> None:
        self.name = reader.info.address
        self._reader = reader
        self._size = reader.info.size
        self._position = 0
        self._cache_start = 0
        self._cache = memoryview(b"")

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        origins = {io.SEEK_SET: 0, io.SEEK_CUR: self._position, io.SEEK_END: self._size}
        if whence not in origins or origins[whence] + offset < 0:
            raise OSError(errno.EINVAL, f"cannot seek to offset {offset} with whence {whence}")
        self._position = origins[whence] + offset
        return self._position

    def tell(self) -> int:
        return self._position

    def readall(self) -> bytes:
        value = self._reader.read_range(self._position, self._size).wait()
        self._position += len(value)
        return value

    def readinto(self, buffer: BytesLike, /) -> int:
        if self._position >= self._size:
            return 0
        target = memoryview(buffer).cast("B")
        cache_end = self._cache_start + len(self._cache)
        if not self._cache_start <= self._position < cache_end:
            read_ahead_bytes = 2 * len(self._cache) if self._position == cache_end else 0
            start = self._position - self._position % CHUNK_BYTES
            end = self._position + min(max(len(target), read_ahead_bytes), MAX_READ_AHEAD_BYTES)
            value = self._reader.read_range(start, end + -end % CHUNK_BYTES).wait()
            self._cache_start, self._cache = start, memoryview(value)
        piece = self._cache[self._position - self._cache_start :][: len(target)]
        target[: len(piece)] = piece
        self._position += len(piece)
        return len(piece)

    def close(self) -> None:
        self._cache = memoryview(b"")
        super().close()


def list_text_wrappers(file: io.IOBase) -> list[io.TextIOWrapper]:
    """Scans the heap, because fsspec and pandas wrap `file`, or its compressor, without telling it."""
    layers = [layer for layer in gc.get_referrers(file) if issubclass(type(layer), io.IOBase)]
    compressors = [layer for layer in layers if isinstance(layer, io.BufferedIOBase)]
    layers += gc.get_referrers(*compressors) if compressors else []
    return [layer for layer in layers if issubclass(type(layer), io.TextIOWrapper)]


def create_earlier_failure_error() -> JesperError:
    return JesperError("an earlier read failed; call seek, or open the file again")


def iterate_pieces(source: Readable | Iterable[BytesLike]) -> Iterator[BytesLike]:
    """Iterates over a file's contents in chunks, or over an iterable's items."""
    if isinstance(source, str | bytes | bytearray | memoryview):
        raise TypeError(f"source is {type(source).__name__}; expected a binary file or an iterable of bytes")
    if hasattr(source, "read"):
        return iter(lambda: source.read(CHUNK_BYTES), b"")
    return iter(source)


async def iterate_pieces_async(
    source: AsyncIterable[BytesLike] | Readable | Iterable[BytesLike],
) -> AsyncIterator[BytesLike]:
    """As `iterate_pieces`, without blocking the event loop."""
    read = getattr(source, "read", None)
    if inspect.iscoroutinefunction(read):
        # Iterating over an asyncio stream would split it into lines.
        while (contents := await read(CHUNK_BYTES)) != b"":
            yield contents
    elif isinstance(source, AsyncIterable):
        async for piece in source:
            yield piece
    else:
        pieces = iterate_pieces(source)
        while next_pieces := await asyncio.to_thread(lambda: list(itertools.islice(pieces, 1))):
            yield next_pieces[0]
