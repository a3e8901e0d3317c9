"""Joins the calls of the file system, and opens its files."""

from typing import Any

from fsspec.asyn import sync

from jesper._duckdb import ThreadPositionReader, find_open_file_size, is_called_by_duckdb
from jesper.errors import InvalidArgumentError
from jesper.files import ObjectReader
from jesper.filesystem._copies import CopyCalls
from jesper.filesystem._files import TextFile, TransactionalWriter, register_closing_codecs
from jesper.filesystem._reads import ReadCalls


class JesperFileSystem(ReadCalls, CopyCalls):
    """Caches no listing and no value. A refusal is never an `OSError`, so no caller takes it for a missing file."""

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: object = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        self._require_own_snapshot(options)
        if options.get("version") is not None and mode.strip("bt") != "r":
            raise InvalidArgumentError(f"version requires the mode 'r' or 'rb', but mode is {mode!r}")
        if "b" in mode:
            file = super().open(path, mode, block_size, cache_options, compression, **options)
            if mode == "rb" and compression is None and is_called_by_duckdb():
                file = ThreadPositionReader(file)
                file.record_size(self, self._strip_protocol(path))
            return file
        text_options = {name: options.pop(name, None) for name in ["encoding", "errors", "newline"]}
        file = self.open(path, mode.replace("t", "") + "b", block_size, cache_options, compression, **options)
        return TextFile(file, **text_options)

    def size(self, path: str) -> Any:
        if is_called_by_duckdb() and (size := find_open_file_size(self, self._strip_protocol(path))) is not None:
            return size
        return sync(self.loop, self._size, path)

    def _open(
        self, path: str, mode: str = "rb", autocommit: bool = True, version: int | None = None, **options: Any
    ) -> Any:
        parts = self._parse_path(path)
        if mode == "rb":
            register_closing_codecs()
            return ObjectReader(self._open_reader(parts, version))
        if mode not in ("wb", "xb"):
            raise InvalidArgumentError(
                f"mode is {mode!r}; expected 'rb', 'wb' or 'xb'. Behind simplecache::, a file can also seek and append"
            )
        return TransactionalWriter(self._open_writer(path, mode == "xb"), path, parts.address, mode, autocommit)
