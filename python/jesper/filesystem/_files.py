"""The files of the fsspec file system."""

import contextlib
import errno
import io
import itertools
import os
import weakref
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from types import TracebackType
from typing import Any, BinaryIO

from fsspec.compression import compr, register_compression

from jesper._native import Writer
from jesper._types import BytesLike
from jesper._unsaved_files import report_unsaved_file
from jesper.errors import ConflictError
from jesper.files import ObjectReader, ObjectWriter, create_earlier_failure_error

# The order of a transaction's commits. A file takes a new number when it is closed.
sequence_numbers = itertools.count()
UNFINISHED_TRANSACTION_REASON = "the program never ended its transaction"


class TransactionalWriter(ObjectWriter):
    """Without `autocommit`, the value is saved when the fsspec transaction ends. Each file is saved separately."""

    def __init__(self, writer: Writer, path: str, address: str, mode: str, autocommit: bool) -> None:
        super().__init__(writer)
        self.path = path
        self.address = address
        self.mode = mode
        self.autocommit = autocommit
        self.sequence_number = next(sequence_numbers)
        self._closed_writer: Writer | None = None

    def discard(self) -> None:
        self._closed_writer = None
        super().discard()

    def commit(self) -> None:
        self._save_contents()
        writer, self._closed_writer = self._closed_writer, None
        if writer is not None:
            with convert_conflict(self.path) if "x" in self.mode else contextlib.nullcontext():
                super()._finish_upload(writer)

    def _abandon_contents(self) -> None:
        if self._closed_writer is not None:
            self._unreported_reason = UNFINISHED_TRANSACTION_REASON
        super()._abandon_contents()

    def _finish_upload(self, writer: Writer) -> None:
        self._closed_writer, self.sequence_number = writer, next(sequence_numbers)
        if self.autocommit:
            self.commit()


def discard_open_writers(writers: list[TransactionalWriter]) -> None:
    """The end of a transaction cannot know whether a file that is still open is complete."""
    for writer in writers:
        if not writer.closed:
            report_unsaved_file(writer.address, "it was still open at the end of its transaction")
            writer._discard_with_wrappers()


class CompressedWriter(io.BufferedIOBase):
    """Closes `writer` after `compressor`. fsspec leaves that to a finalizer, and `writer` discards the file there."""

    mode = "wb"

    def __init__(self, compressor: BinaryIO, writer: ObjectWriter) -> None:
        self._compressor = compressor
        self._writer = writer
        writer.compressor = weakref.ref(self)

    @property
    def closed(self) -> bool:
        return self._writer.closed

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._compressor.tell()

    def write(self, data: BytesLike, /) -> int:
        if self.closed:
            raise ValueError("write to closed file")
        with self._record_failure():
            self._compressor.write(data)
        return memoryview(data).nbytes

    def close(self) -> None:
        if not self._writer._is_closed_by_finalizer():
            self._close_compressor()
            self._writer._close_explicitly()

    def __exit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        if error_type is None:
            self._close_compressor()
        self._writer.__exit__(error_type, error, traceback)

    def __del__(self) -> None:
        """The finalizer of a discarded file's compressor would print the error of its last write."""
        if self.closed:
            with contextlib.suppress(ValueError):
                self._compressor.close()

    def _dealloc_warn(self, wrapper: object) -> None:
        self._writer._dealloc_warn(wrapper)

    def _close_compressor(self) -> None:
        if not self.closed:
            with self._record_failure():
                self._compressor.close()

    @contextlib.contextmanager
    def _record_failure(self) -> Iterator[None]:
        try:
            yield
        except BaseException as error:
            self._writer._record_failure(error)
            raise


@dataclass(frozen=True)
class ClosingCodec:
    """A codec of fsspec that returns a `CompressedWriter` for an `ObjectWriter`, and is unchanged for other files."""

    codec: Callable[..., Any]

    def __call__(self, file: object, *arguments: Any, **options: Any) -> Any:
        if isinstance(file, ObjectReader):
            file._has_decompressor = True
        compressor = self.codec(file, *arguments, **options)
        return CompressedWriter(compressor, file) if isinstance(file, ObjectWriter) else compressor


def register_closing_codecs() -> None:
    """fsspec's `OpenFile` applies a codec without the file system, so only the registry reaches every caller."""
    for name, codec in list(compr.items()):
        if name is not None and not isinstance(codec, ClosingCodec):
            register_compression(name, ClosingCodec(codec), [], force=True)


class TextFile(io.TextIOWrapper):
    """The base class drops its decoded text when a read raises, and ignores a `close` after a failed one."""

    _read_failure: BaseException | None = None

    def read(self, size: int | None = -1, /) -> str:
        return self._read_text(super().read, size)

    def readline(self, size: int = -1, /) -> str:  # type: ignore[override]  # As in the base class.
        return self._read_text(super().readline, size)

    def seek(self, cookie: int, whence: int = io.SEEK_SET, /) -> int:
        position = super().seek(cookie, whence)
        if whence != io.SEEK_CUR:
            self._read_failure = None
        return position

    def close(self) -> None:
        if self.closed:
            self.buffer.close()
        super().close()

    def __exit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        if error_type is None and not self.closed:
            self.flush()
        self.buffer.__exit__(error_type, error, traceback)  # type: ignore[attr-defined]  # It is an `IOBase`.

    def _read_text(self, read: Callable[[Any], str], size: int | None) -> str:
        if self._read_failure is not None:
            raise create_earlier_failure_error() from self._read_failure
        try:
            return read(size)
        except BaseException as error:
            self._read_failure = error
            raise


@contextlib.contextmanager
def convert_conflict(path: str) -> Iterator[None]:
    try:
        yield
    except ConflictError as error:
        raise create_exists_error(path) from error


def create_exists_error(path: str) -> FileExistsError:
    return FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), path)
