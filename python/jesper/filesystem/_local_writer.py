"""The writable file behind a cache."""

import contextlib
import hashlib
import io
import os
import uuid

from jesper._native import CHUNK_BYTES, Reader, Writer, get_fork_depth
from jesper._types import BytesLike
from jesper.files import list_text_wrappers
from jesper.filesystem._files import TransactionalWriter


class LocalWriter(TransactionalWriter):
    """A seekable writer, whose contents are in the local file `name` until it is closed."""

    def __init__(
        self,
        writer: Writer,
        path: str,
        address: str,
        mode: str,
        autocommit: bool,
        directory: str,
        reader: Reader | None,
    ) -> None:
        """It starts with the value of `reader`, if any. Unless that is modified, `close` then saves nothing."""
        super().__init__(writer, path, address, mode, autocommit)
        self.name = os.path.join(directory, f"{uuid.uuid4().hex}.upload")
        self._cleanup = contextlib.ExitStack()
        # The hash of the initial value, until the file is known to be modified.
        self._unmodified_digest: bytes | None = None
        try:
            if reader is None:
                open(self.name, "xb").close()
            else:
                reader.write_file(self.name).wait()
            self._cleanup.callback(os.remove, self.name)
            # A forked child would flush its copy of a buffer when it exits.
            self._file = self._cleanup.enter_context(io.FileIO(self.name, "a+" if "a" in mode else "r+"))
            self._unmodified_digest = reader and self._compute_digest()
        except BaseException:
            self.discard()
            raise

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
        return self._file.read(-1 if size is None else size)

    def read1(self, size: int = -1, /) -> bytes:
        return self._file.read(size)

    def truncate(self, size: int | None = None, /) -> int:
        return self._file.truncate(size)

    def discard(self) -> None:
        super().discard()
        self._remove_local_file()

    def __del__(self) -> None:
        super().__del__()
        self._remove_local_file()

    def _has_unsaved_contents(self) -> bool:
        """A text wrapper or a compressor can hold bytes that it has not written yet."""
        if not super()._has_unsaved_contents():
            return False
        if self._unmodified_digest is None or self.compressor is not None or not self._flush_text_wrappers():
            return True
        if self._file.closed:
            return False
        # At exit, a temporary `cache_storage` has been removed already.
        self._file.seek(0)
        return self._unmodified_digest != hashlib.file_digest(self._file, "sha256").digest()

    def _flush_text_wrappers(self) -> bool:
        """Moves their pending bytes to the local file. Returns false if one has another layer below it, or fails."""
        try:
            for wrapper in list_text_wrappers(self):
                if wrapper.buffer is not self:
                    return False
                wrapper.flush()
        except (OSError, ValueError):
            return False
        return True

    def _write_data(self, writer: Writer, data: BytesLike, view: memoryview) -> None:
        if view.nbytes:
            self._unmodified_digest = None
        written_count = self._file.write(data)
        while written_count < view.nbytes:
            written_count += self._file.write(view.cast("B")[written_count:])

    def _send_buffer(self, writer: Writer) -> None:
        self._position = self._file.tell()
        # The program can also have written through `name` or `fileno`, or have replaced the file at `name`.
        if self._unmodified_digest is None or self._unmodified_digest != self._compute_digest():
            self._unmodified_digest = None
            with open(self.name, "rb") as file:
                while piece := file.read(CHUNK_BYTES):
                    writer.write(piece).wait()
        self._remove_local_file()

    def _finish_upload(self, writer: Writer) -> None:
        if self._unmodified_digest is None:
            super()._finish_upload(writer)

    def _compute_digest(self) -> bytes:
        with open(self.name, "rb") as file:
            return hashlib.file_digest(file, "sha256").digest()

    def _remove_local_file(self) -> None:
        if self._fork_depth == get_fork_depth():
            with contextlib.suppress(OSError):
                self._cleanup.close()
