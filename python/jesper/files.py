"""Blocking file objects for values of any size."""

import asyncio
import atexit
import errno
import gc
import inspect
import io
import itertools
import logging
import sys
import threading
import warnings
import weakref
from collections.abc import AsyncIterable, AsyncIterator, Callable, Iterable, Iterator
from types import TracebackType
from typing import Any, Self, TypeVar

from jesper._callers import find_aborting_exception, find_finalized_wrapper, has_program_finalizer
from jesper._decompressors import list_decompressor_calls
from jesper._finalizers import DropCause, find_drop_cause, record_program_failure, release_aborted_frames
from jesper._native import CHUNK_BYTES, DeallocationHook, Reader, ReadInfo, Saved, Writer
from jesper._types import BytesLike, Readable
from jesper.errors import JesperError

MAX_READ_AHEAD_BYTES = 32 * CHUNK_BYTES

Argument = TypeVar("Argument")
Result = TypeVar("Result")

_read_buffered_line = io.BufferedReader.readline
_writers: "weakref.WeakSet[ObjectWriter]" = weakref.WeakSet()


def release_unclosed_files(_: BaseException | None) -> None:
    record_program_failure()
    release_log_streams()
    if not all(writer.closed for writer in list(_writers)):
        release_aborted_frames()
        pin_gzip_files()


def pin_gzip_files() -> None:
    """Since Python 3.12, a `GzipFile` writes through a weak reference to itself, which the last collection clears."""
    for writer in list(_writers):
        compressor = getattr(writer.compressor and writer.compressor(), "_compressor", None)
        stream: Any = getattr(getattr(compressor, "_buffer", None), "raw", None)
        if not writer.closed and isinstance(getattr(stream, "gzip_file", None), weakref.ref):
            stream.gzip_file = itertools.repeat(compressor).__next__


def release_log_streams() -> None:
    """Python collects `logging` too late to save a text file or to warn. Later messages go to standard error."""
    for reference in list(getattr(logging, "_handlerList", ())):
        handler = reference()
        if isinstance(handler, logging.StreamHandler):
            buffer = getattr(vars(handler).get("stream"), "buffer", None)
            if isinstance(buffer, ObjectWriter) or isinstance(getattr(buffer, "_writer", None), ObjectWriter):
                handler.stream = sys.stderr


# `atexit` releases this argument after its last handler, which can still log.
atexit.register(id, DeallocationHook.from_callback(release_unclosed_files))


class ObjectReader(io.BufferedReader):
    """A seekable binary file with the bytes of the version `info`, whatever is written later.

    A read that raises leaves the position unchanged, so it can be repeated. A text wrapper or decompressor drops
    its own buffer then, so under one the reads fail until `seek`.
    """

    __slots__ = ("_failed_streams", "_failure", "_line_end", "_lock")

    def __init__(self, reader: Reader) -> None:
        super().__init__(_RawReader(reader))
        self.info: ReadInfo = reader.info
        self.size = self.info.size
        self._lock = threading.RLock()
        # The position after the last iterated line, unless another call has followed. `tell` is slower than a line.
        self._line_end: int | None = None
        self._failure: BaseException | None = None
        self._has_decompressor = False
        # The members of an archive share this file and seek before each read, so each has its own failure.
        self._failed_streams: weakref.WeakSet[object] = weakref.WeakSet()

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
            position = self._line_end or self.tell()
            try:
                line = _read_buffered_line(self)
                self._line_end = position + len(line)
            except BaseException:
                self.seek(position)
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
            if self._failure is not None or (
                self._failed_streams and any(stream in self._failed_streams for stream, _ in list_decompressor_calls())
            ):
                raise JesperError("an earlier read failed; call seek, or open the file again") from self._failure
            position, self._line_end = self.tell(), None
            try:
                return read(argument)
            except BaseException as error:
                self.seek(position)
                self._failed_streams.update(stream for stream, _ in list_decompressor_calls())
                if self._has_decompressor or list_text_wrappers(self):
                    self._failure = error
                raise


class ObjectWriter(io.BufferedIOBase):
    """A binary file whose contents become one version when it is closed. `saved` is then that version.

    It saves nothing if a write fails, if its own or a wrapper's `with` block raises, or if it is never closed.
    The program's own call of `close` saves it, also in an `except` or `finally` block.
    After a failed `write` or `close`, every `close` raises that error again. The `close` of a discarded file raises
    too. Threads can share it.
    """

    mode = "wb"

    def __init__(self, writer: Writer) -> None:
        self.saved: Saved | None = None
        self._writer: Writer | None = writer
        self.compressor: weakref.ref[io.IOBase] | None = None
        self._failure: BaseException | None = None
        self._lock = threading.RLock()
        self._buffer = bytearray()
        self._position = 0
        self._is_in_with_block = False
        self._is_wrapper_finalizing = False
        self._is_abandoned = False
        self._is_discarded = False
        # An exception has ended a `with` block or dropped a wrapper, so the contents may be incomplete.
        self._is_aborted = False
        self._commits_at_exit = False
        _writers.add(self)

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._position

    def write(self, data: BytesLike, /) -> int:
        with self._lock:
            if (writer := self._writer) is None:
                raise ValueError("write to closed file")
            # A member of an archive writes its trailer when its `with` block raises, and leaves this file open.
            self._is_aborted |= find_aborting_exception() is not None
            view = memoryview(data)
            try:
                self._write_data(writer, data, view)
            except BaseException as error:
                self._record_failure(error)
                raise
            self._position += view.nbytes
            return view.nbytes

    def close(self) -> None:
        """Returns once the value is saved."""
        with self._lock:
            if self._is_wrapper_finalizing:
                self._is_wrapper_finalizing = False
            elif self._failure is None and (error := find_aborting_exception()) is not None:
                self._abort_upload(error)
            elif (wrapper := find_finalized_wrapper()) is not None:
                self._attach_deallocation_hook(wrapper)
            elif find_drop_cause() is not DropCause.PROGRAM and not has_program_finalizer():
                # The caller is a native destructor, such as that of a pyarrow stream.
                self._is_abandoned = not self._is_in_with_block
                self._save_abandoned_file(None)
            else:
                self._save_contents()
                self._require_not_discarded()

    def discard(self) -> None:
        """Closes the file without saving it."""
        self._is_discarded |= self._writer is not None
        self._writer = None
        super().close()

    def __enter__(self) -> Self:
        self._is_in_with_block = True
        return super().__enter__()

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
        # In a reference cycle, this precedes the deallocation of the wrapper.
        self._save_abandoned_file(None)
        self._discard_unclosed_file()

    def _discard_unclosed_file(self) -> None:
        is_unsaved = self._writer is not None
        self.discard()
        if is_unsaved:
            warnings.warn("a jesper file was never closed, so it is not saved", RuntimeWarning, stacklevel=3)

    def _dealloc_warn(self, wrapper: object) -> None:
        """The finalizer of an unclosed `io` wrapper calls this before `close`."""
        self._is_wrapper_finalizing = True
        self._attach_deallocation_hook(wrapper)

    def _attach_deallocation_hook(self, wrapper: object) -> None:
        name = f"_jesper_deallocation_hook_{id(self)}"
        if not self._is_in_with_block and self._writer is not None and name not in vars(wrapper):
            self._is_abandoned = True
            vars(wrapper)[name] = DeallocationHook.from_callback(self._save_abandoned_file)

    def _save_abandoned_file(self, propagating_error: BaseException | None) -> None:
        """Programs such as `json.dump(value, open(...))` leave `close` to the finalizer of the text wrapper."""
        if not self._is_abandoned:
            return
        self._is_abandoned = False
        try:
            cause = find_drop_cause() if propagating_error is None and not self._is_aborted else DropCause.FAILURE
            if cause is DropCause.FAILURE:
                # The program may still hold this file. As for any binary file, only its `close` saves it.
                self._is_aborted = True
            else:
                self._commits_at_exit = cause is DropCause.EXIT
                self._save_contents()
        except BaseException as error:  # noqa: BLE001  # The finalizer would ignore it.
            self.discard()
            warnings.warn(f"a jesper file that was never closed is not saved: {error!r}", RuntimeWarning, stacklevel=3)

    def _save_contents(self) -> None:
        with self._lock:
            if self._failure is not None:
                raise self._failure
            writer = self._writer
            try:
                self._writer = None
                super().close()
                if writer is not None:
                    self._send_buffer(writer)
                    self._finish_upload(writer)
            except BaseException as error:
                self._record_failure(error)
                raise

    def _require_not_discarded(self) -> None:
        if self._is_discarded:
            raise JesperError("the file is not saved, because `discard` or an earlier exception has discarded it")

    def _abort_upload(self, error: BaseException | None) -> None:
        if self._writer is not None:
            self._is_aborted = True
            self._discard_with_wrappers()
            if error is not None:
                report_unsaved_file(error)

    def _record_failure(self, error: BaseException) -> None:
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
            if self._commits_at_exit:
                writer.prepare_deferred_commit().wait().defer_until_exit()
            else:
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


def report_unsaved_file(error: BaseException) -> None:
    message = f"a jesper file is not saved, because {type(error).__name__} was raised while it was open for writing"
    if isinstance(error, SystemExit | GeneratorExit):
        # Python prints no traceback for these.
        warnings.warn(message, RuntimeWarning, stacklevel=3)
    else:
        error.add_note(message)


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
