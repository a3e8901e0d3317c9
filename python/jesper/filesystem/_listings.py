"""The calls that describe files and list directories."""

import contextlib
from datetime import datetime
from typing import Any

from fsspec.asyn import sync

from jesper._duckdb import is_called_by_duckdb
from jesper._event_loop import run_operation
from jesper._native import ObjectInfo, Reader
from jesper.errors import NotFoundError
from jesper.filesystem._base import BaseFileSystem, convert_read_errors, warn_if_stale
from jesper.filesystem._paths import Entry, PathParts, describe_directory, describe_file


class ListingCalls(BaseFileSystem):
    def modified(self, path: str) -> datetime:
        parts = self._parse_path(path)
        with convert_read_errors(parts.snapshot):
            return self.client._session.stat(self._require_readable(parts), parts.snapshot).wait().modified

    def lexists(self, path: str, **options: Any) -> bool:
        """The base class drops `options`."""
        self._require_own_snapshot(options)
        return bool(super().lexists(path))

    def ls(self, path: str, detail: bool = True, **options: Any) -> Any:
        try:
            return sync(self.loop, self._ls, path, detail, **options)
        except NotFoundError:
            # A partitioned `COPY` lists the directory that it has just created, which has no key yet.
            if is_called_by_duckdb():
                return []
            raise

    async def _info(self, path: str, version: int | None = None, **options: Any) -> Entry:
        self._require_own_snapshot(options)
        path, parts = self._strip_protocol(path), self._parse_path(path)
        if version is not None:
            return describe_file(path, (await self._open_version(parts, version)).info)
        if info := await self._find_object(parts):
            return describe_file(path, info)
        if await self._is_directory(parts):
            return describe_directory(path)
        raise NotFoundError(f"{path} is absent")

    async def _isfile(self, path: str) -> bool:
        return await self._is_file(self._parse_path(path))

    async def _isdir(self, path: str) -> bool:
        with contextlib.suppress(NotFoundError):
            return not await self._isfile(path) and await self._is_directory(self._parse_path(path))
        return False

    async def _exists(self, path: str, version: int | None = None, **options: Any) -> bool:
        self._require_own_snapshot(options)
        if version is not None:
            return bool(await super()._exists(path, version=version))
        return await self._has_entry(self._parse_path(path))

    async def _ls(self, path: str, detail: bool = True, prefix: str = "", **options: Any) -> list[Entry] | list[str]:
        self._require_own_snapshot(options)
        path, parts = self._strip_protocol(path), self._parse_path(path)
        if parts.namespace:
            self._get_changes(parts).require_unchanged_prefix(parts.prefix_address + prefix)
            with convert_read_errors(parts.snapshot):
                directory = await self.client.list_directory(parts.prefix_address + prefix, snapshot=parts.snapshot)
            offset = len(parts.key_prefix)
            # An empty name is a directory marker or a doubled `/`, and would denote `path` itself.
            entries = [
                describe_file(f"{path}/{name}", info) for info in directory.objects if (name := info.key[offset:])
            ]
            entries += [describe_directory(f"{path}/{name}") for key in directory.prefixes if (name := key[offset:-1])]
        else:
            names = await self._list_names(parts.owner, parts.snapshot)
            entries = [describe_directory(f"{path}/{name}".lstrip("/")) for name in names]
        if not entries and not prefix and (entry := await self._info(path))["type"] == "file":
            entries = [entry]
        entries.sort(key=lambda entry: entry["name"])
        return entries if detail else [entry["name"] for entry in entries]

    async def _find(
        self,
        path: str,
        maxdepth: int | None = None,
        withdirs: bool = False,
        detail: bool = False,
        prefix: str = "",
        **options: Any,
    ) -> Any:
        """`glob` passes the `prefix` that the names under `path` must have."""
        self._require_own_snapshot(options)
        path, parts = self._strip_protocol(path), self._parse_path(path)
        if maxdepth is not None or not parts.namespace:
            options["prefix"] = prefix if maxdepth == 1 else ""
            return await super()._find(path, maxdepth, withdirs, detail=detail, **options)
        self._get_changes(parts).require_unchanged_prefix(parts.prefix_address + prefix)
        entries: dict[str, Entry] = {}
        offset = len(parts.key_prefix)
        with convert_read_errors(parts.snapshot):
            async for info in self.client.list(parts.prefix_address + prefix, snapshot=parts.snapshot):
                name = f"{path}/{info.key[offset:]}"
                if not name.endswith("/"):
                    entries[name] = describe_file(name, info) if detail else {}
                while withdirs and name != path and (name := name.rpartition("/")[0]) not in entries:
                    entries[name] = describe_directory(name)
        if own_info := await self._find_object(parts):
            entries[path] = describe_file(path, own_info)
        return dict(sorted(entries.items())) if detail else sorted(entries)

    async def _open_version(self, parts: PathParts, version: int | None) -> Reader:
        with convert_read_errors(parts.snapshot):
            reader = await run_operation(self._create_reader_operation(parts, version))
        warn_if_stale(reader.info)
        return reader

    async def _find_object(self, parts: PathParts) -> ObjectInfo | None:
        self._require_readable(parts)
        with contextlib.suppress(NotFoundError), convert_read_errors(parts.snapshot):
            return await self.client.stat(parts.address, snapshot=parts.snapshot) if parts.key else None
        return None

    async def _has_entry(self, parts: PathParts) -> bool:
        with contextlib.suppress(NotFoundError):
            return await self._is_file(parts) or await self._is_directory(parts)
        return False

    async def _is_file(self, parts: PathParts) -> bool:
        exists = self._get_changes(parts).existence_by_address.get(parts.address)
        return await self._find_object(parts) is not None if exists is None else exists

    async def _is_directory(self, parts: PathParts) -> bool:
        if not parts.namespace:
            return not parts.owner or parts.owner in await self._list_names("", parts.snapshot)
        changes = self._get_changes(parts).list_changes(parts.prefix_address)
        if any(changes.values()):
            return True
        with convert_read_errors(parts.snapshot):
            async for info in self.client.list(parts.prefix_address, limit=len(changes) + 1, snapshot=parts.snapshot):
                if parts._replace(key=info.key).address not in changes:
                    return True
        return not parts.key and parts.namespace in await self._list_names(parts.owner, parts.snapshot)

    async def _list_names(self, owner: str, snapshot: str | None) -> list[str]:
        """Returns the namespaces of `owner`, or the labs if it is empty."""
        with convert_read_errors(snapshot):
            if not owner:
                return await self.client.list_labs()
            if snapshot is not None:
                return await run_operation(self.client._session.list_snapshot_namespaces(snapshot, owner))
            return [namespace.name for namespace in await self.client.list_namespaces(owner)]
