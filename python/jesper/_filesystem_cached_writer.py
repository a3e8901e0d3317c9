"""The writable file behind `simplecache::` and `filecache::`."""

import contextlib
import hashlib
import io
import os
import shutil
import uuid
from collections.abc import Iterator
from typing import BinaryIO

from jesper._filesystem_files import TransactionalWriter
from jesper._filesystem_invalidation import CacheDirectory, CacheRead, invalidate_copies
from jesper._native import CHUNK_BYTES, Writer
from jesper._types import BytesLike
from jesper.errors import InvalidArgumentError
from jesper.files import _writers


class CachedWriter(TransactionalWriter):
    """A seekable writer, whose contents are in the local file `name`. That replaces `cache_path` once it is saved."""

    def __init__(
        self,
        writer: Writer,
        path: str,
        address: str,
        autocommit: bool,
        directory: CacheDirectory,
        cache_path: str,
        mode: str,
    ) -> None:
        self.name = f"{cache_path}.{uuid.uuid4().hex}"
        self.mode = mode
        self._cache_path = cache_path
        self._cache_read = CacheRead(directory, {address})
        self._is_copy_outdated = False
        self._pid = os.getpid()
        # The hash of the loaded value, until the file is known to be modified.
        self._unmodified_digest: bytes | None = None
        super().__init__(writer, path, address, autocommit)
        self._file = open(self.name, "a+b" if "a" in mode else "w+b")  # noqa: SIM115  # It outlives this call.

    @property
    def size(self) -> int:
        return os.path.getsize(self.name)

    def require_no_concurrent_writer(self, transaction_entries: list[object]) -> None:
        """Each writer has its own local file, so the later save would drop the other writer's changes."""
        for other in list(_writers):
            if (
                isinstance(other, CachedWriter)
                and (other.address, other._pid) == (self.address, self._pid)
                and os.path.dirname(other.name) == os.path.dirname(self.name)
                and not (other is self or (other.closed and other in transaction_entries))
                and os.path.exists(other.name)
            ):
                raise InvalidArgumentError(
                    f"cannot open {self.path!r} with mode {self.mode!r} while another writer of it is unsaved"
                )

    def load_contents(self, source: BinaryIO) -> None:
        """Starts from the key's value. Unless the file is modified, its `close` then saves nothing."""
        shutil.copyfileobj(source, self)
        self._unmodified_digest = self._compute_digest()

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

    def __del__(self) -> None:
        super().__del__()
        if self._writer is not None:
            self.discard()

    def commit(self) -> None:
        # Another thread can change the key between this commit and the replacement of the copy.
        with self._cache_read:
            self._commit_and_replace_copy()

    def _commit_and_replace_copy(self) -> None:
        is_replaced = False
        try:
            super().commit()
            with contextlib.suppress(FileNotFoundError):
                if self.saved is not None:
                    # If the copy were removed first, another process could replace it with an earlier download.
                    os.replace(self.name, self._cache_path)
                    is_replaced = True
        finally:
            if self._is_copy_outdated and not is_replaced:
                with contextlib.suppress(OSError):
                    os.remove(self._cache_path)
            self._is_copy_outdated = False

    def _invalidate_copies(self) -> contextlib.AbstractContextManager[None]:
        self._is_copy_outdated = True
        return invalidate_copies(self.address, excluded_path=self._cache_path, excluded_read=self._cache_read)

    def _write_data(self, writer: Writer, data: BytesLike, view: memoryview) -> None:
        if view.nbytes:
            self._unmodified_digest = None
        self._file.write(data)
        self._file.flush()

    def _send_buffer(self, writer: Writer) -> None:
        self._file.flush()
        self._position = self._file.tell()
        # fsspec removes a temporary cache directory before the interpreter finalizes this file.
        # The builtin `open` no longer exists by then.
        with contextlib.suppress(FileNotFoundError), io.FileIO(self.name) as current_file:
            # The program can have replaced the file at `name`.
            os.dup2(current_file.fileno(), self._file.fileno(), inheritable=False)
        # The program can also have written through `name` or `fileno`.
        if self._unmodified_digest is None or self._unmodified_digest != self._compute_digest():
            self._unmodified_digest = None
            for piece in self._iterate_pieces():
                writer.write(piece).wait()
        self._file.close()

    def _finish_upload(self, writer: Writer) -> None:
        if self._unmodified_digest is None:
            super()._finish_upload(writer)
        else:
            # The key is unchanged, and other readers can be using `_cache_path`.
            with contextlib.suppress(FileNotFoundError):
                os.remove(self.name)

    def _compute_digest(self) -> bytes:
        digest = hashlib.sha256()
        for piece in self._iterate_pieces():
            digest.update(piece)
        return digest.digest()

    def _iterate_pieces(self) -> Iterator[bytes]:
        offset = 0
        while piece := os.pread(self._file.fileno(), CHUNK_BYTES, offset):
            yield piece
            offset += len(piece)
