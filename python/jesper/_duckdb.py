"""Adapts files to DuckDB, which no argument identifies as the caller.

DuckDB 2.0 reads at an offset by calling `seek` and then `read`, from several threads on one file. Those calls cannot be
told from the calls of threads that take turns, so only the files that DuckDB opens keep a position for each thread.
It also asks for an open file's size by its path, at which another version can have been saved since.
"""

import functools
import io
import os
import sys
import threading
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

from jesper._native import find_library_path, find_symbol_name, list_stack_functions
from jesper._types import BytesLike
from jesper.errors import JesperError

Argument = TypeVar("Argument")
Result = TypeVar("Result")

_find_cached_symbol_name = functools.cache(find_symbol_name)


class OpenVersion(NamedTuple):
    value_id: str
    size: int


# The file system, path and version of each open `ThreadPositionReader`, by its `id`.
_open_files: dict[int, tuple[object, str, OpenVersion]] = {}


class ThreadPositionReader(io.BufferedIOBase):
    """A read starts where its thread has just sought to. Without such a seek, it continues after the last call."""

    mode = "rb"

    def __init__(self, file: io.BufferedIOBase) -> None:
        self._file = file
        self._lock = threading.Lock()
        # DuckDB's threads lose their `threading.local` values between two calls.
        self._offsets_by_thread_id: dict[int, int] = {}

    def __getattr__(self, name: str) -> Any:
        return getattr(self._file, name)

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        with self._lock:
            if (own_offset := self._offsets_by_thread_id.pop(threading.get_ident(), None)) is not None:
                self._file.seek(own_offset)
            position = self._offsets_by_thread_id[threading.get_ident()] = self._file.seek(offset, whence)
            return position

    def tell(self) -> int:
        with self._lock:
            return self._offsets_by_thread_id.get(threading.get_ident(), self._file.tell())

    def read(self, size: int | None = -1, /) -> bytes:
        return self._read_at_own_offset(self._file.read, size)

    def read1(self, size: int = -1, /) -> bytes:
        return self._read_at_own_offset(self._file.read1, size)

    def readinto(self, buffer: BytesLike, /) -> int:
        return self._read_at_own_offset(self._file.readinto, buffer)

    def readline(self, size: int | None = -1, /) -> bytes:
        return self._read_at_own_offset(self._file.readline, size)

    def record_version(self, filesystem: object, path: str) -> None:
        """Makes the version of this unread file available to `find_open_version`."""
        version = OpenVersion(self.value_id, self._file.seek(0, io.SEEK_END))
        _open_files[id(self)] = (filesystem, path, version)
        self._file.seek(0)

    def close(self) -> None:
        _open_files.pop(id(self), None)
        self._file.close()
        super().close()

    def _read_at_own_offset(self, read: Callable[[Argument], Result], argument: Argument) -> Result:
        with self._lock:
            if (offset := self._offsets_by_thread_id.pop(threading.get_ident(), None)) is not None:
                self._file.seek(offset)
            else:
                # A thread that has sought here has passed the file on, and must not read these bytes again.
                position, offsets = self._file.tell(), self._offsets_by_thread_id
                self._offsets_by_thread_id = {
                    thread_id: offsets[thread_id] for thread_id in offsets if offsets[thread_id] != position
                }
            return read(argument)


def find_open_version(filesystem: object, path: str) -> OpenVersion | None:
    """Returns the version of the files that DuckDB has open at `path`, if DuckDB makes this call and has any."""
    files = _open_files.copy().values() if is_called_by_duckdb() else ()
    versions = {version for owner, open_path, version in files if owner is filesystem and open_path == path}
    if len(versions) > 1:
        raise create_changed_error(path)
    return next(iter(versions), None)


def create_changed_error(path: str) -> JesperError:
    return JesperError(f"{path!r} has changed while DuckDB was reading it; repeat the query, or read a snapshot")


def is_called_by_duckdb() -> bool:
    return bool(list_duckdb_functions())


def is_duckdb_aborting() -> bool:
    """After a failed `COPY`, DuckDB's `AbortWrite` closes the incomplete file."""
    return any("AbortWrite" in (_find_cached_symbol_name(address) or "") for address in list_duckdb_functions())


def list_duckdb_functions() -> list[int]:
    """Returns the addresses of DuckDB's functions on this thread's stack, whether or not it exports them."""
    return list(filter(is_duckdb_function, list_stack_functions())) if "duckdb" in sys.modules else []


@functools.cache
def is_duckdb_function(address: int) -> bool:
    return "duckdb" in os.path.basename(find_library_path(address) or "")
