"""The calls that read values."""

import os
from typing import Any

from fsspec.asyn import sync

from jesper._callers import has_omitting_mapper
from jesper._event_loop import run_operation
from jesper._native import Reader
from jesper._types import FilePath
from jesper.errors import NotFoundError
from jesper.filesystem._base import convert_read_errors, require_snapshot_data, warn_if_stale
from jesper.filesystem._paths import PathParts, Paths
from jesper.filesystem._patterns import PatternCalls, select_path_syntax
from jesper.filesystem._range_reads import get_range_versions, group_ranges


class ReadCalls(PatternCalls):
    def cat(self, path: Paths, *arguments: Any, **options: Any) -> Any:
        with select_path_syntax():
            result = sync(self.loop, self._cat, path, *arguments, **options)
        if has_omitting_mapper():
            raise_read_failure(result)
        return result

    async def _cat(
        self, path: Paths, recursive: bool = False, on_error: str = "raise", *arguments: Any, **options: Any
    ) -> Any:
        """With `on_error="omit"`, it omits only missing files."""
        self._require_own_snapshot(options)
        if on_error != "omit":
            return await super()._cat(path, recursive, on_error, *arguments, **options)
        return omit_missing_files(await super()._cat(path, recursive, "return", *arguments, **options))

    async def _cat_file(
        self, path: str, start: int | None = None, end: int | None = None, version: int | None = None, **options: Any
    ) -> bytes:
        self._require_own_snapshot(options)
        parts = self._parse_path(path)
        address, versions = self._require_readable(parts, version), get_range_versions(start, end)
        with versions.convert_deletion(parts), convert_read_errors(parts.snapshot):
            result = await self.client.get(address, start=start, end=end, version=version, snapshot=parts.snapshot)
        versions.require_same_version(parts, result.version)
        warn_if_stale(result)
        return result.value

    async def _cat_ranges(self, *arguments: Any, **options: Any) -> Any:
        with group_ranges():
            return await super()._cat_ranges(*arguments, **options)

    async def _get(self, rpath: Paths, lpath: Paths, *arguments: Any, **options: Any) -> Any:
        self._require_own_snapshot(options)
        if isinstance(lpath, os.PathLike):
            lpath = os.fspath(lpath)
        if isinstance(rpath, str) and isinstance(lpath, str) and await self._has_literal_magic(rpath):
            rpath, lpath = await self._pair_literal_source(rpath, lpath, os.path.isdir(lpath))
        return await super()._get(rpath, lpath, *arguments, **options)

    async def _get_file(self, rpath: str, lpath: FilePath, version: int | None = None, **options: Any) -> None:
        self._require_own_snapshot(options)
        parts = self._parse_path(rpath)
        try:
            reader = await self._open_version(parts, version)
        except NotFoundError:
            if not await self._is_directory(parts):
                raise
            os.makedirs(lpath, exist_ok=True)
            return
        with require_snapshot_data(parts.snapshot):
            await run_operation(reader.write_file(lpath))

    def _open_reader(self, parts: PathParts, version: int | None) -> Reader:
        with convert_read_errors(parts.snapshot):
            reader = self._create_reader_operation(parts, version).wait()
        warn_if_stale(reader.info)
        return reader


def omit_missing_files(result: object) -> object:
    raise_read_failure(result)
    if isinstance(result, dict):
        return {name: value for name, value in result.items() if not isinstance(value, BaseException)}
    return result


def raise_read_failure(result: object) -> None:
    """Raises the first exception in the `result` of `cat` that does not report a missing file."""
    for value in result.values() if isinstance(result, dict) else [result]:
        if isinstance(value, BaseException) and not isinstance(value, FileNotFoundError):
            raise value
