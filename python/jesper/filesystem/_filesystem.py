"""Joins the calls of the file system, and opens its files."""

from typing import Any

from fsspec.asyn import sync

from jesper._duckdb import ThreadPositionReader, find_open_version, is_called_by_duckdb
from jesper.errors import InvalidArgumentError
from jesper.files import ObjectReader
from jesper.filesystem._copies import CopyCalls
from jesper.filesystem._duckdb_queries import QueryVersions
from jesper.filesystem._files import TextFile, TransactionalWriter, register_closing_codecs
from jesper.filesystem._pyarrow_reads import require_dataset_version
from jesper.filesystem._reads import ReadCalls


class JesperFileSystem(ReadCalls, CopyCalls):
    """Caches no listing and no value. A refusal is never an `OSError`, so no caller takes it for a missing file."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._query_versions = QueryVersions()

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
            return self._adapt_to_library(file, path) if mode == "rb" and compression is None else file
        text_options = {name: options.pop(name, None) for name in ["encoding", "errors", "newline"]}
        file = self.open(path, mode.replace("t", "") + "b", block_size, cache_options, compression, **options)
        return TextFile(file, **text_options)

    def glob(self, *arguments: Any, **options: Any) -> Any:
        paths = sync(self.loop, self._glob, *arguments, **options)
        if is_called_by_duckdb():
            self._query_versions.record_glob(map(self._normalize_path, paths))
        return paths

    def size(self, path: str) -> Any:
        version = find_open_version(self, self._strip_protocol(path))
        return sync(self.loop, self._size, path) if version is None else version.size

    def _adapt_to_library(self, file: Any, path: str) -> Any:
        """Refuses a version that pyarrow or DuckDB would decode with what it has read from another one."""
        try:
            require_dataset_version(self._normalize_path(path), file.value_id)
            if is_called_by_duckdb():
                self._query_versions.require_bound_version(self._normalize_path(path), file.value_id)
                file = ThreadPositionReader(file)
                file.record_version(self, self._strip_protocol(path))
        except BaseException:
            file.close()
            raise
        return file

    def _normalize_path(self, path: str) -> str:
        owner, namespace, key, snapshot = self._parse_path(path)
        return f"{owner}:{namespace}/{key}" if snapshot is None else f"{owner}:{namespace}@{snapshot}/{key}"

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
