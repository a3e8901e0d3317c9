"""The writable file behind `simplecache::` and `filecache::`."""

import contextlib
import io
import os
import uuid

from jesper._filesystem_files import TransactionalWriter
from jesper._native import CHUNK_BYTES, Writer
from jesper._types import BytesLike


class CachedWriter(TransactionalWriter):
    """A seekable writer, whose contents are in the local file `name`. That replaces `cache_path` once it is saved."""

    def __init__(self, writer: Writer, path: str, autocommit: bool, cache_path: str, mode: str) -> None:
        self.name = f"{cache_path}.{uuid.uuid4().hex}"
        self.mode = mode
        self._cache_path = cache_path
        self._pid = os.getpid()
        super().__init__(writer, path, autocommit)
        self._file = open(self.name, "a+b" if "a" in mode else "w+b")  # noqa: SIM115  # It outlives this call.

    @property
    def size(self) -> int:
        return os.path.getsize(self.name)

    def readable(self) -> bool:
        return "+" in self.mode

    def seekable(self) -> bool:
        return True

    def fileno(self) -> int:
        return self._file.fileno()

    def tell(self) -> int:
        return self._position if self._file.closed else self._file.tell()

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        return self._file.seek(offset, whence)

    def read(self, size: int | None = -1, /) -> bytes:
        return self._file.read(size)

    def read1(self, size: int = -1, /) -> bytes:
        return self._file.read(size)

    def truncate(self, size: int | None = None, /) -> int:
        return self._file.truncate(size)

    def flush(self) -> None:
        if self._writer is not None:
            self._file.flush()

    def discard(self) -> None:
        super().discard()
        if self._pid == os.getpid():
            with contextlib.suppress(OSError):
                os.remove(self.name)
                self._file.close()

    def commit(self) -> None:
        super().commit()
        if not self._is_discarded:
            with contextlib.suppress(FileNotFoundError):
                if self.saved is not None:
                    os.replace(self.name, self._cache_path)
                else:
                    # The commit is deferred until the process exits.
                    os.remove(self.name)
                    os.remove(self._cache_path)

    def _write_data(self, writer: Writer, data: BytesLike, view: memoryview) -> None:
        self._file.write(data)

    def _send_buffer(self, writer: Writer) -> None:
        self._file.flush()
        self._position, offset = self._file.tell(), 0
        # fsspec removes a temporary cache directory before the interpreter finalizes this file.
        while piece := os.pread(self._file.fileno(), CHUNK_BYTES, offset):
            writer.write(piece).wait()
            offset += len(piece)
        self._file.close()
