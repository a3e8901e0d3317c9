"""The writable file behind `simplecache::` and `filecache::`."""

import contextlib
import io
import os
import uuid

from jesper._filesystem_files import TransactionalWriter
from jesper._native import CHUNK_BYTES, Writer
from jesper._types import BytesLike
from jesper.errors import InvalidArgumentError, JesperError
from jesper.files import _writers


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

    def require_no_concurrent_writer(self, transaction_entries: list[object]) -> None:
        """Each writer has its own local file, so the later save would drop the other writer's changes."""
        for other in list(_writers):
            if (
                isinstance(other, CachedWriter)
                and (other.path, other._cache_path, other._pid) == (self.path, self._cache_path, self._pid)
                and not (other is self or other._is_aborted or (other.closed and other in transaction_entries))
                and os.path.exists(other.name)
            ):
                raise InvalidArgumentError(
                    f"cannot open {self.path!r} with mode {self.mode!r} while another writer of it is unsaved"
                )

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
        # A forked child shares the descriptor, and flushes its copies of all buffers when it exits.
        if self._pid != os.getpid():
            raise JesperError(f"cannot write {self.path!r}, because it was opened before the fork")
        self._file.write(data)
        self._file.flush()

    def _send_buffer(self, writer: Writer) -> None:
        self._file.flush()
        self._position, offset = self._file.tell(), 0
        # fsspec removes a temporary cache directory before the interpreter finalizes this file.
        # The builtin `open` no longer exists by then.
        with contextlib.suppress(FileNotFoundError), io.FileIO(self.name) as current_file:
            # The program can have replaced the file at `name`.
            os.dup2(current_file.fileno(), self._file.fileno(), inheritable=False)
        while piece := os.pread(self._file.fileno(), CHUNK_BYTES, offset):
            writer.write(piece).wait()
            offset += len(piece)
        self._file.close()
