"""The fsspec file system `jesper://OWNER:NAMESPACE/KEY`, for pandas, pyarrow, zarr and other libraries.

`OWNER/NAMESPACE/KEY` is the same path, for libraries that parse the text after a colon as a port.
A directory below a namespace exists exactly while it contains a key.
"""

import asyncio
import contextlib
import glob
import inspect
import itertools
import os
import re
import warnings
import weakref
from collections import Counter
from collections.abc import Iterator, Mapping
from contextvars import ContextVar
from datetime import datetime
from glob import has_magic
from typing import Any, NamedTuple

from fsspec.asyn import AsyncFileSystem, _run_coros_in_chunks, get_loop, reset_lock, sync
from fsspec.utils import glob_translate

from jesper._callers import has_literal_caller, has_omitting_mapper
from jesper._event_loop import run_operation
from jesper._filesystem_cache import InstanceCache, find_default_config, open_shared_client, register_cache_token
from jesper._filesystem_cached_reads import register_read_overrides, require_no_version_option
from jesper._filesystem_chaining import omit_missing_files, raise_read_failure, register_cache_overrides
from jesper._filesystem_files import (
    TextFile,
    TransactionalWriter,
    convert_conflict,
    create_exists_error,
    register_closing_codecs,
)
from jesper._filesystem_invalidation import invalidate_copies
from jesper._filesystem_overlay import describe_overlay
from jesper._filesystem_sources import escape_local_path, pair_local_source, pair_local_sources
from jesper._filesystem_transaction import (
    DeferredChanges,
    FileTransaction,
    KeyChange,
    create_order_error,
    group_changes,
    require_no_aborted_transaction,
)
from jesper._native import Object, ObjectInfo, Reader, ReadInfo, Writer
from jesper._pyarrow_copy import register_copy_checks
from jesper._types import BytesLike, FilePath
from jesper.async_client import AsyncClient
from jesper.errors import ConflictError, InvalidArgumentError, JesperError, NotFoundError, PermissionDeniedError
from jesper.files import ObjectReader, ObjectWriter

Entry = dict[str, Any]
Paths = str | list[str]

# Before fsspec 2027.1, a recursive `cat` also reads each directory.
CAT_SKIPS_DIRECTORIES = "withdirs" in inspect.signature(AsyncFileSystem._expand_path).parameters

_are_paths_literal = ContextVar("are_paths_literal", default=False)

# In fsspec 2025.3, a child would wait for ever for the I/O thread of its parent.
os.register_at_fork(after_in_child=reset_lock)
register_cache_overrides()
register_read_overrides()
register_cache_token()
register_copy_checks()


class PathParts(NamedTuple):
    owner: str
    namespace: str
    key: str

    @property
    def address(self) -> str:
        return f"{self.owner}:{self.namespace}/{self.key}"

    @property
    def key_prefix(self) -> str:
        return self.key and self.key + "/"

    @property
    def prefix_address(self) -> str:
        return f"{self.owner}:{self.namespace}/{self.key_prefix}"


class JesperFileSystem(AsyncFileSystem, metaclass=InstanceCache):  # type: ignore[misc]  # fsspec has no type annotations.
    """Caches no listing and no value. A refusal is never an `OSError`, so no caller takes it for a missing file."""

    protocol = "jesper"
    root_marker = ""
    transaction_type = FileTransaction
    _extra_tokenize_attributes = ("_cache_context",)
    _transaction_pid: int | None = None

    def __init__(
        self, config: FilePath | None = None, timeout: float | None = None, snapshot: str | None = None, **options: Any
    ) -> None:
        """`config` and `timeout` are those of `Client`. With `snapshot`, it is a read-only view of that snapshot."""
        require_no_version_option(options)
        super().__init__(**options)
        self._config = find_default_config() if config is None else os.fspath(config)
        self._timeout = timeout
        self._snapshot = snapshot
        self._client: AsyncClient | None = None
        # Unlike a `WeakSet`, it can be copied while another thread adds an entry.
        self._cache_transactions: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()

    @property
    def client(self) -> AsyncClient:
        self._client = self._client or open_shared_client(self._config, self._timeout)
        return self._client

    @property
    def loop(self) -> asyncio.AbstractEventLoop | None:
        """Unlike that of the base class, it is usable after a fork."""
        loop: asyncio.AbstractEventLoop | None = self._loop if self._pid == os.getpid() else get_loop()
        return loop

    @property
    def _intrans(self) -> bool:
        """A forked process is outside its parent's transaction, which could never commit its writes."""
        return self._transaction_pid == os.getpid()

    @_intrans.setter
    def _intrans(self, is_active: bool) -> None:
        self._transaction_pid = os.getpid() if is_active else None

    @property
    def _deferred_changes(self) -> DeferredChanges:
        transaction = self._transaction if self._intrans else None
        return DeferredChanges() if transaction is None else transaction.changes

    def start_transaction(self) -> Any:
        """The base class would drop the changes of a current transaction."""
        return self.transaction if self._intrans else super().start_transaction()

    def modified(self, path: str) -> datetime:
        return self.client._session.stat(self._require_readable(self._parse_path(path)), self._snapshot).wait().modified

    def lexists(self, path: str, **options: Any) -> bool:
        """The base class drops `options`."""
        self._require_own_snapshot(options)
        return bool(super().lexists(path))

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: object = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        if "b" in mode:
            return super().open(path, mode, block_size, cache_options, compression, **options)
        text_options = {name: options.pop(name, None) for name in ["encoding", "errors", "newline"]}
        file = self.open(path, mode.replace("t", "") + "b", block_size, cache_options, compression, **options)
        return TextFile(file, **text_options)

    def cat(self, path: Paths, *arguments: Any, **options: Any) -> Any:
        with select_path_syntax():
            result = sync(self.loop, self._cat, path, *arguments, **options)
        if has_omitting_mapper():
            raise_read_failure(result)
        return result

    def rm(self, path: Paths, recursive: bool = False, maxdepth: int | None = None, **options: Any) -> None:
        with select_path_syntax():
            sync(self.loop, self._rm, path, recursive, maxdepth, **options)

    def mv(
        self, path1: Paths, path2: Paths, recursive: bool = False, maxdepth: int | None = None, **options: Any
    ) -> None:
        """Deletes exactly the versions that it has copied, so a concurrent write to the source stays there."""
        self._require_own_snapshot(options)
        sync(self.loop, self._mv, path1, path2, recursive, maxdepth)

    async def _info(self, path: str, version: int | None = None, **options: Any) -> Entry:
        self._require_own_snapshot(options)
        path, parts = self._strip_protocol(path), self._parse_path(path)
        if version is not None:
            return describe_file(path, (await self._open_version(parts, version)).info)
        if entry := describe_overlay(path, parts.prefix_address).get(path):
            return entry
        if info := await self._find_object(parts):
            return describe_file(path, info)
        if await self._is_directory(parts):
            return describe_directory(path)
        raise NotFoundError(f"{path} is absent")

    async def _isfile(self, path: str) -> bool:
        parts = self._parse_path(path)
        exists = self._deferred_changes.existence_by_address.get(parts.address)
        return await self._find_object(parts) is not None if exists is None else exists

    async def _isdir(self, path: str) -> bool:
        with contextlib.suppress(NotFoundError):
            return not await self._isfile(path) and await self._is_directory(self._parse_path(path))
        return False

    async def _exists(self, path: str, **options: Any) -> bool:
        self._require_own_snapshot(options)
        parts = self._parse_path(path)
        if (exists := self._deferred_changes.existence_by_address.get(parts.address)) is not None:
            return exists or await self._is_directory(parts)
        return bool(await super()._exists(path, **options))

    async def _ls(self, path: str, detail: bool = True, prefix: str = "", **options: Any) -> list[Entry] | list[str]:
        self._require_own_snapshot(options)
        path, parts = self._strip_protocol(path), self._parse_path(path)
        if parts.namespace:
            self._deferred_changes.require_unchanged_prefix(parts.prefix_address + prefix)
            with self._convert_read_errors():
                directory = await self.client.list_directory(parts.prefix_address + prefix, snapshot=self._snapshot)
            offset = len(parts.key_prefix)
            # An empty name is a directory marker or a doubled `/`, and would denote `path` itself.
            entries = [
                describe_file(f"{path}/{name}", info) for info in directory.objects if (name := info.key[offset:])
            ]
            entries += [describe_directory(f"{path}/{name}") for key in directory.prefixes if (name := key[offset:-1])]
            overlay = describe_overlay(path, parts.prefix_address, prefix)
            entries = [entry for entry in entries if entry["name"] not in overlay]
            entries += [entry for name, entry in overlay.items() if name.rpartition("/")[0] == path]
        else:
            entries = [describe_directory(f"{path}/{name}".lstrip("/")) for name in await self._list_names(parts.owner)]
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
        self._deferred_changes.require_unchanged_prefix(parts.prefix_address + prefix)
        entries: dict[str, Entry] = {}
        offset = len(parts.key_prefix)
        with self._convert_read_errors():
            async for info in self.client.list(parts.prefix_address + prefix, snapshot=self._snapshot):
                name = f"{path}/{info.key[offset:]}"
                if not name.endswith("/"):
                    entries[name] = describe_file(name, info) if detail else {}
                while withdirs and name != path and (name := name.rpartition("/")[0]) not in entries:
                    entries[name] = describe_directory(name)
        if own_info := await self._find_object(parts):
            entries[path] = describe_file(path, own_info)
        overlay = describe_overlay(path, parts.prefix_address, prefix)
        entries |= {name: entry for name, entry in overlay.items() if withdirs or entry["type"] == "file"}
        return dict(sorted(entries.items())) if detail else sorted(entries)

    async def _glob(self, path: str, maxdepth: int | None = None, **options: Any) -> Any:
        path = await self._escape_literal_directory(path)
        first_segment = self._strip_protocol(path).partition("/")[0]
        if ":" not in first_segment or not has_magic(first_segment):
            return await super()._glob(path, maxdepth, **options)
        # A listing of the labs yields only the spelling with a slash.
        pattern = path.replace(first_segment, first_segment.replace(":", "/", 1), 1)
        matches = await super()._glob(pattern, maxdepth, **options)
        names = {match: match.replace("/", ":", 1) for match in matches}
        if isinstance(matches, dict):
            return {name: matches[match] | {"name": name} for match, name in names.items()}
        return list(names.values())

    async def _expand_path(
        self, path: Paths, recursive: bool = False, maxdepth: int | None = None, **options: Any
    ) -> list[str]:
        """A name that exists or was deleted, such as `run[1]`, is not a pattern."""
        paths = self._strip_protocol([path] if isinstance(path, str | os.PathLike) else list(path))
        literal_paths = {
            path
            for path in paths
            if _are_paths_literal.get() or (not options.get("assume_literal") and await self._has_literal_magic(path))
        }
        expanded = await self._expand_literal_paths(
            list(literal_paths), recursive, maxdepth, options.get("withdirs", True)
        )
        try:
            other_paths = [path for path in paths if path not in literal_paths]
            expanded += await super()._expand_path(other_paths, recursive, maxdepth, **options)
        except FileNotFoundError as error:
            if not expanded or isinstance(error, JesperError):
                raise
        return sorted(set(expanded))

    async def _cat(
        self, path: Paths, recursive: bool = False, on_error: str = "raise", *arguments: Any, **options: Any
    ) -> Any:
        """With `on_error="omit"`, it omits only missing files."""
        self._require_own_snapshot(options)
        if recursive and not CAT_SKIPS_DIRECTORIES:
            return await self._cat_recursively(path, on_error, *arguments, **options)
        if on_error != "omit":
            return await super()._cat(path, recursive, on_error, *arguments, **options)
        return omit_missing_files(await super()._cat(path, recursive, "return", *arguments, **options))

    async def _cat_recursively(self, path: Paths, on_error: str, *arguments: Any, **options: Any) -> Any:
        result = await super()._cat(path, True, "return", *arguments, **options)
        if isinstance(result, dict):
            missing_paths = [name for name, value in result.items() if isinstance(value, NotFoundError)]
            missing_paths += [name for name in result if not self._parse_path(name).key]
            are_directories = await _run_coros_in_chunks(list(map(self._isdir, missing_paths)), nofiles=True)
            for name in itertools.compress(missing_paths, are_directories):
                result.pop(name, None)
        if on_error == "raise":
            for value in result.values() if isinstance(result, dict) else [result]:
                if isinstance(value, BaseException):
                    raise value
        return omit_missing_files(result) if on_error == "omit" else result

    async def _cat_file(
        self, path: str, start: int | None = None, end: int | None = None, version: int | None = None, **options: Any
    ) -> bytes:
        self._require_own_snapshot(options)
        address = self._require_readable(self._parse_path(path), version)
        with self._convert_read_errors():
            result = await self.client.get(address, start=start, end=end, version=version, snapshot=self._snapshot)
        warn_if_stale(result)
        return result.value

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
            if not describe_overlay(rpath, parts.prefix_address) and not await self._is_directory(parts):
                raise
            os.makedirs(lpath, exist_ok=True)
            return
        with self._require_snapshot_data():
            await run_operation(reader.write_file(lpath))

    async def _pipe(self, path: Any, *arguments: Any, **options: Any) -> Any:
        if isinstance(path, Mapping) and self._has_cache_transaction():
            for name in path:
                self._require_no_cached_write(self._parse_writable_path(name).address)
        with group_changes():
            return await super()._pipe(path, *arguments, **options)

    async def _put(self, lpath: Paths, rpath: Paths, recursive: bool = False, *arguments: Any, **options: Any) -> Any:
        if isinstance(lpath, os.PathLike):
            lpath = os.fspath(lpath)
        maxdepth = arguments[2] if len(arguments) > 2 else options.get("maxdepth")
        if isinstance(lpath, str) and isinstance(rpath, str) and escape_local_path(lpath) != lpath:
            is_directory = rpath.endswith("/") or await self._isdir(rpath)
            lpath, rpath = pair_local_source(lpath, rpath, is_directory, recursive, maxdepth)
        elif isinstance(lpath, list) and not isinstance(rpath, list):
            lpath = list(map(os.fspath, lpath))
            if any(escape_local_path(path) != path for path in lpath):
                lpath, rpath = pair_local_sources(lpath, self._strip_protocol(rpath), recursive, maxdepth)
        if self._has_cache_transaction():
            lpath, rpath = collect_paths(lpath), collect_paths(rpath)
            await super()._put(lpath, rpath, recursive, maxdepth=maxdepth, is_dry_run=True)
        with group_changes():
            return await super()._put(lpath, rpath, recursive, *arguments, **options)

    async def _pipe_file(self, path: str, value: BytesLike, mode: str = "overwrite", **options: Any) -> None:
        self._require_own_snapshot(options)
        address, if_absent = self._parse_writable_path(path).address, parse_write_mode(mode)
        self._require_no_cached_write(address)
        if self._intrans:
            writer = self.client._session.open_writer(address, (None, if_absent, None), None)
            await run_operation(writer.write(value))
            await self._commit_change(KeyChange(address, writer.commit, lambda: convert_conflict(path)))
            return
        require_no_aborted_transaction(self)
        with convert_conflict(path), invalidate_copies(address):
            await self.client.put(address, value, if_absent=if_absent)

    async def _put_file(
        self, lpath: FilePath, rpath: str, mode: str = "overwrite", is_dry_run: bool = False, **options: Any
    ) -> None:
        self._require_own_snapshot(options)
        if not os.path.isdir(lpath):
            address, arguments = self._parse_writable_path(rpath).address, (None, parse_write_mode(mode), None)
            self._require_no_cached_write(address)
            if is_dry_run:
                return
            write = await run_operation(self.client._session.stage_file(address, lpath, arguments))
            source_path = os.path.abspath(os.fsdecode(lpath))
            change = KeyChange(address, write.commit, lambda: convert_conflict(rpath), write, source_path=source_path)
            await self._commit_change(change)

    async def _copy(self, path1: Paths, path2: Paths, recursive: bool = False, *arguments: Any, **options: Any) -> None:
        self._require_own_snapshot(options)
        if not (isinstance(path1, list) and isinstance(path2, list)):
            await self._require_unopened_matches(path1, recursive)
        maxdepth = arguments[1] if len(arguments) > 1 else options.get("maxdepth")
        if isinstance(path1, str) and isinstance(path2, str):
            is_literal = not has_magic(path1) or await self._has_literal_magic(path1)
            if is_literal and recursive and maxdepth is not None and await self._isdir(path1):
                path1, path2 = await self._pair_directory_files(path1, path2, maxdepth)
            elif is_literal and has_magic(path1):
                path1, path2 = await self._pair_literal_source(path1, path2, await self._isdir(path2))
        if "planned_copies" not in options and self._has_cache_transaction():
            # This dry run raises for a pending file before any copy takes effect.
            path1, path2 = collect_paths(path1), collect_paths(path2)
            overrides: dict[str, Any] = {"on_error": "ignore", "maxdepth": maxdepth, "planned_copies": set()}
            await super()._copy(path1, path2, recursive, **options | overrides)
        with group_changes():
            await super()._copy(path1, path2, recursive, *arguments, **options)

    async def _cp_file(
        self,
        path1: str,
        path2: str,
        version: int | None = None,
        planned_copies: set[tuple[str, str]] | None = None,
        **options: Any,
    ) -> None:
        """With `planned_copies`, it only adds the source's and the destination's address to that set."""
        self._require_own_snapshot(options)
        source, destination = self._parse_path(path1), self._parse_writable_path(path2)
        if version is None:
            self._deferred_changes.require_unopened(lambda address: f"{address}/".startswith(source.prefix_address))
            for address in self._list_cached_writes(source.prefix_address):
                raise create_order_error(address)
        if version is not None or await self._find_object(source):
            addresses = source.address, destination.address
        elif not await self._is_directory(source):
            raise NotFoundError(f"{path1} is absent")
        elif source.key and destination.key and await self._find_object(source._replace(key=source.key_prefix)):
            # A directory marker can have a value and attributes.
            addresses = source.prefix_address, destination.prefix_address
        else:
            return
        self._require_no_cached_write(addresses[1])
        if planned_copies is None:
            await self._copy_object(*addresses, version)
        else:
            planned_copies.add(addresses)

    async def _mv(self, path1: Paths, path2: Paths, recursive: bool = False, maxdepth: int | None = None) -> None:
        if isinstance(path1, list) and not recursive:
            are_directories = await _run_coros_in_chunks(list(map(self._isdir, path1)), self.batch_size, nofiles=True)
            if any(are_directories):
                directory = path1[are_directories.index(True)]
                raise InvalidArgumentError(f"{directory} is a directory; pass recursive=True to move it")
        copies: set[tuple[str, str]] = set()
        options = {"on_error": "raise", "maxdepth": maxdepth, "planned_copies": copies}
        if isinstance(path1, list) and isinstance(path2, list):
            if len(path1) != len(path2):
                raise InvalidArgumentError(f"path1 has {len(path1)} paths, but path2 has {len(path2)}")
            # fsspec expands no directory in a pair of lists.
            for directory, target in zip(path1, path2):
                if recursive and await self._isdir(directory):
                    await self._copy(f"{self._strip_protocol(directory)}/", target, recursive, **options)
        elif not isinstance(path1, list) and not isinstance(path2, list):
            source, destination = self._parse_writable_path(path1), self._parse_writable_path(path2)
            if source == destination:
                return
            if destination.address.startswith(source.prefix_address):
                raise InvalidArgumentError(f"cannot move {path1} into itself, to {path2}")
        await self._copy(path1, path2, recursive, **options)
        if path1 and not copies and not recursive:
            raise InvalidArgumentError(f"{path1} selects no file; pass recursive=True to move a directory")
        await self._move_objects(copies)

    async def _mv_file(self, path1: str, path2: str) -> None:
        await self._mv([path1], [path2])

    async def _rm_file(self, path: str, **options: Any) -> None:
        self._require_own_snapshot(options)
        await self._delete_paths([path], recursive=False)

    async def _rm(self, path: Paths, recursive: bool = False, maxdepth: int | None = None, **options: Any) -> None:
        self._require_own_snapshot(options)
        with select_path_syntax():
            await self._require_unopened_matches(path, recursive)
            paths = await self._expand_path(path, recursive, maxdepth)
        await self._delete_paths(paths, recursive)

    async def _mkdir(self, path: str, create_parents: bool = True, shared: bool | None = None, **options: Any) -> None:
        """Creates the namespace of `path` only if `shared` is given, because a visibility never changes."""
        parts = self._parse_writable_path(path)
        if shared is None:
            return
        if parts.owner != self.client.lab:
            raise PermissionDeniedError(f"only lab {parts.owner} can create {path}")
        await self.client.create_namespace(parts.namespace, shared=shared)

    def _open(
        self, path: str, mode: str = "rb", autocommit: bool = True, version: int | None = None, **options: Any
    ) -> ObjectReader | ObjectWriter:
        self._require_own_snapshot(options)
        session = self.client._session
        if mode == "rb":
            with self._convert_read_errors():
                selection = (version, self._snapshot, False)
                reader = session.open_reader(
                    self._require_readable(self._parse_path(path), version), selection, None
                ).wait()
            warn_if_stale(reader.info)
            register_closing_codecs()
            return ObjectReader(reader)
        if mode not in ("wb", "xb"):
            raise InvalidArgumentError(f"mode is {mode!r}; expected 'rb', 'wb' or 'xb'")
        writer = self._open_writer(path, mode == "xb", options.get("cache_transaction"))
        address = self._parse_path(path).address
        if not autocommit:
            self._deferred_changes.opened_addresses.add(address)
        return TransactionalWriter(writer, path, address, autocommit)

    def _open_writer(self, path: str, if_absent: bool, cache_transaction: object) -> Writer:
        """`cache_transaction` is the transaction of a cache that will commit the file, or None."""
        session, address = self.client._session, self._parse_writable_path(path).address
        self._require_no_cached_write(address, cache_transaction)
        exists = self._deferred_changes.existence_by_address.get(address)
        if if_absent and exists is not False:
            # The condition of the write decides a race, but only when the file is closed.
            with contextlib.suppress(NotFoundError):
                if exists is None:
                    session.stat(address, None).wait()
                raise create_exists_error(path)
        # `pyarrow.fs.copy_files` ignores the errors of `close`.
        session.require_namespace(address).wait()
        register_closing_codecs()
        return session.open_writer(address, (None, if_absent, None), None)

    def _has_cache_transaction(self) -> bool:
        transactions = [reference() for reference in self._cache_transactions.valuerefs()]
        return any(transaction is not None and transaction.files for transaction in transactions)

    def _list_cached_writes(self, prefix: str = "", excluded_transaction: object = None) -> list[str]:
        """Returns the addresses at or below `prefix` that the transactions of this file system's caches will write."""
        return [
            address
            for reference in self._cache_transactions.valuerefs()
            if (transaction := reference()) is not None and transaction is not excluded_transaction
            for address in transaction.list_closed_addresses(prefix)
        ]

    def _require_no_cached_write(self, address: str, excluded_transaction: object = None) -> None:
        """A call on this file system would take effect before an earlier write in the transaction of a cache."""
        if address in self._list_cached_writes(f"{address}/", excluded_transaction):
            raise create_order_error(address)

    async def _require_unopened_matches(self, paths: Paths, recursive: bool) -> None:
        """The listing for a pattern or a directory lacks the files that `open` has written in a transaction."""
        changes = DeferredChanges(
            opened_addresses={*self._deferred_changes.opened_addresses, *self._list_cached_writes()}
        )
        if not changes.opened_addresses:
            return
        paths = self._strip_protocol([paths] if isinstance(paths, str | os.PathLike) else list(paths))
        if recursive:
            prefixes = tuple(self._parse_path(path).prefix_address for path in paths)
            changes.require_unopened(lambda address: address.startswith(prefixes))
            for prefix in prefixes:
                self._require_no_cached_write(prefix.removesuffix("/"))
        if _are_paths_literal.get():
            return
        expressions = []
        for path in paths:
            if has_magic(path) and not await self._has_literal_magic(path):
                pattern = "/".join(self._parse_path(await self._escape_literal_directory(path))).rstrip("/")
                expressions += [glob_translate(pattern + suffix) for suffix in (["", "/**"] if recursive else [""])]
        changes.require_unopened(
            lambda address: any(re.match(expression, address.replace(":", "/", 1)) for expression in expressions)
        )

    async def _open_version(self, parts: PathParts, version: int | None) -> Reader:
        address = self._require_readable(parts, version)
        with self._convert_read_errors():
            selection = (version, self._snapshot, False)
            reader = await run_operation(self.client._session.open_reader(address, selection, None))
        warn_if_stale(reader.info)
        return reader

    async def _commit_change(self, change: KeyChange) -> None:
        """Commits it now, or at the end of the current transaction."""
        # In this order, because another thread marks a transaction as aborted before it ends it.
        transaction = self._transaction if self._intrans else None
        require_no_aborted_transaction(self)
        if transaction is None:
            await change.commit()
        else:
            transaction.add_change(change)

    async def _copy_object(self, source: str, destination: str, version: int | None = None) -> int:
        """Returns the version of `source` that it has copied."""
        try:
            operation = self.client._session.stage_copy(source, (version, None, False), destination)
            write, copied_version = await run_operation(operation)
            await self._commit_change(KeyChange(destination, write.commit, staged_write=write))
        except NotFoundError as error:
            if error.state == "no_namespace":
                # A recursive copy would take a `FileNotFoundError` for a deleted source, and ignore it.
                raise JesperError(f"cannot copy to {destination}: {error}") from error
            raise
        return copied_version

    async def _move_objects(self, copies: set[tuple[str, str]]) -> None:
        moves = sorted((source, destination) for source, destination in copies if source != destination)
        address_counts = Counter(address for copy in copies for address in set(copy))
        for _, destination in moves:
            if address_counts[destination] > 1:
                raise InvalidArgumentError(f"cannot move to {destination}, which is also another source or destination")

        options = {"batch_size": self.batch_size, "nofiles": True}
        with group_changes():
            versions = await _run_coros_in_chunks([self._copy_object(*move) for move in moves], **options)
        versions_by_source = {source: version for (source, _), version in zip(moves, versions)}
        with group_changes():
            await _run_coros_in_chunks([self._delete_object(*item) for item in versions_by_source.items()], **options)

    async def _delete_object(self, address: str, version: int | None = None) -> None:
        """Does nothing if another client has deleted the key, or has replaced `version`."""
        session = self.client._session
        change = KeyChange(
            address,
            lambda: session.delete(address, version, None),
            lambda: contextlib.suppress(ConflictError, NotFoundError),
            is_deletion=True,
        )
        await self._commit_change(change)

    async def _defer_deletions(self, targets: list[PathParts], recursive: bool) -> None:
        changes = self._deferred_changes
        if recursive:
            prefixes = tuple(parts.prefix_address for parts in targets)
            changes.require_unopened(lambda address: address.startswith(prefixes))

        async def find_address(parts: PathParts) -> str | None:
            if parts.address in changes.opened_addresses or changes.existence_by_address.get(parts.address):
                return parts.address
            if parts.address not in changes.existence_by_address and await self._find_object(parts):
                return parts.address
            if not recursive:
                raise NotFoundError(f"{parts.address} is absent")
            return parts.prefix_address if parts.key else None

        addresses = await _run_coros_in_chunks(list(map(find_address, targets)), self.batch_size, nofiles=True)
        with group_changes():
            for address in filter(None, addresses):
                await self._delete_object(address)

    async def _delete_paths(self, paths: list[str], recursive: bool) -> None:
        """Saves tombstones, and deletes no namespace."""
        targets = [self._parse_writable_path(path) for path in paths]
        for parts in targets:
            self._require_no_cached_write(parts.address)
        if self._intrans:
            return await self._defer_deletions(targets, recursive)
        require_no_aborted_transaction(self)
        with invalidate_copies(*(parts.address for parts in targets)):
            results = await self.client.delete_many(parts.address for parts in targets)
        errors = {parts: result for parts, result in zip(targets, results) if isinstance(result, NotFoundError)}
        if recursive:
            # These are directories, whose markers `jesper sync` or the S3 gateway can have written.
            await self.client.delete_many(parts.prefix_address for parts in errors if parts.key)
        elif errors:
            raise next(iter(errors.values()))

    async def _expand_literal_paths(
        self, paths: list[str], recursive: bool, maxdepth: int | None, withdirs: bool = True
    ) -> list[str]:
        if recursive:
            paths = [name for path in paths for name in await self._find(path, maxdepth, withdirs)]
        return sorted(set(self._strip_protocol(list(paths))))

    async def _has_literal_magic(self, path: str) -> bool:
        """Returns whether the key has pattern characters, and has ever existed up to the last segment with one."""
        owner, namespace, key = self._parse_path(path)
        while key and not has_magic(key.rpartition("/")[2]):
            key = key.rpartition("/")[0]
        if not key or has_magic(owner + namespace):
            return False
        parts = PathParts(owner, namespace, key)
        opened_addresses = self._deferred_changes.opened_addresses.copy()
        if any(f"{address}/".startswith(parts.prefix_address) for address in opened_addresses):
            return True
        # A tombstone stays for ever, and so must not disable a pattern such as `*`.
        return await self._exists(parts.address) or ("*" not in key and await self._is_deleted_name(parts))

    async def _escape_literal_directory(self, pattern: str) -> str:
        """Escapes the longest directory of `pattern`, or all of it, that has pattern characters and is a name."""
        name = path = self._strip_protocol(pattern)
        while has_magic(name):
            if "*" not in name and await self._has_literal_magic(name):
                return f"{glob.escape(name)}{path[len(name) :]}{'/' if pattern.endswith('/') else ''}"
            name = name.rpartition("/")[0]
        return pattern

    async def _is_deleted_name(self, parts: PathParts) -> bool:
        """Returns whether the absent path `parts` has been a file or a directory."""
        if self._snapshot is not None:
            return False
        changes = self._deferred_changes
        if parts.address in changes.existence_by_address or changes.list_changes(parts.prefix_address):
            return True
        with self._convert_read_errors():
            try:
                await self.client.stat(parts.address)
            except NotFoundError as error:
                if error.state not in ("deleted", "purged"):
                    return await run_operation(self.client._session.has_prefix_history(parts.prefix_address))
        return True

    async def _pair_literal_source(self, source: str, destination: str, is_directory: bool) -> tuple[Paths, Paths]:
        """fsspec would derive the destinations as it does for the matches of a pattern."""
        if (is_directory or destination.endswith("/")) and not source.endswith("/"):
            destination = f"{destination.rstrip('/')}/{source.rpartition('/')[2]}"
        return ([source], [destination]) if await self._isfile(source) else (source, destination)

    async def _pair_directory_files(self, source: str, destination: str, maxdepth: int) -> tuple[Paths, Paths]:
        """fsspec would replace the common prefix of the files, which can be longer than `source`."""
        directory, target = self._strip_protocol([source, destination])
        if not source.endswith("/") and (destination.endswith("/") or await self._isdir(destination)):
            target = f"{target}/{directory.rpartition('/')[2]}"
        paths = await self._find(directory, maxdepth)
        return paths, [target + path.removeprefix(directory) for path in paths]

    async def _find_object(self, parts: PathParts) -> ObjectInfo | None:
        self._require_readable(parts)
        with contextlib.suppress(NotFoundError), self._convert_read_errors():
            return await self.client.stat(parts.address, snapshot=self._snapshot) if parts.key else None
        return None

    async def _is_directory(self, parts: PathParts) -> bool:
        if not parts.namespace:
            return not parts.owner or parts.owner in await self._list_names("")
        changes = self._deferred_changes.list_changes(parts.prefix_address)
        if any(changes.values()):
            return True
        with self._convert_read_errors():
            async for info in self.client.list(parts.prefix_address, limit=len(changes) + 1, snapshot=self._snapshot):
                if parts._replace(key=info.key).address not in changes:
                    return True
        return not parts.key and parts.namespace in await self._list_names(parts.owner)

    async def _list_names(self, owner: str) -> list[str]:
        """Returns the namespaces of `owner`, or the labs if it is empty."""
        with self._convert_read_errors():
            if not owner:
                return await self.client.list_labs()
            if self._snapshot is not None:
                return await run_operation(self.client._session.list_snapshot_namespaces(self._snapshot, owner))
            return [namespace.name for namespace in await self.client.list_namespaces(owner)]

    def _parse_path(self, path: str) -> PathParts:
        first_segment, _, remainder = self._strip_protocol(path).lstrip("/").partition("/")
        owner, _, namespace = first_segment.partition(":")
        if not namespace:
            namespace, _, remainder = remainder.partition("/")
        return PathParts(owner, namespace, remainder)

    def _require_own_snapshot(self, options: Mapping[str, Any]) -> None:
        """fsspec's methods accept any keyword, so a call would ignore `snapshot` and use the current values."""
        if (snapshot := options.get("snapshot")) not in (None, self._snapshot):
            raise InvalidArgumentError(
                f"snapshot={snapshot!r} is only a storage option of the protocol 'jesper'; "
                "pass it to fsspec.filesystem('jesper'), or as jesper={'snapshot': ...} with a chained URL"
            )

    def _require_readable(self, parts: PathParts, version: int | None = None) -> str:
        """Returns the address, unless the read would miss a change of the current transaction."""
        if version is None:
            self._deferred_changes.require_unchanged(parts.address)
        return parts.address

    def _parse_writable_path(self, path: str) -> PathParts:
        if self._snapshot is not None:
            raise PermissionDeniedError(f"cannot write {path}: snapshot {self._snapshot!r} is read-only")
        return self._parse_path(path)

    @contextlib.contextmanager
    def _convert_read_errors(self) -> Iterator[None]:
        """fsspec takes any `OSError`, such as a lack of file descriptors, for a missing file."""
        try:
            with self._require_snapshot_data():
                yield
        except OSError as error:
            if isinstance(error, NotFoundError):
                raise
            raise JesperError(f"the read failed locally: {error}") from error

    @contextlib.contextmanager
    def _require_snapshot_data(self) -> Iterator[None]:
        """A snapshot's purged value is not a missing file, for which zarr would return fill values."""
        try:
            yield
        except NotFoundError as error:
            if self._snapshot is not None and error.state != "absent":
                raise JesperError(f"cannot read snapshot {self._snapshot!r}: {error}") from error
            raise


@contextlib.contextmanager
def select_path_syntax() -> Iterator[None]:
    """The keys of zarr and of mappers are no patterns, even while they do not exist."""
    token = _are_paths_literal.set(_are_paths_literal.get() or has_literal_caller())
    try:
        yield
    finally:
        _are_paths_literal.reset(token)


def parse_write_mode(mode: str) -> bool:
    """Returns whether the key must be absent."""
    if mode not in ("overwrite", "create"):
        raise InvalidArgumentError(f"mode is {mode!r}; expected 'overwrite' or 'create'")
    return mode == "create"


def warn_if_stale(info: Object | ReadInfo) -> None:
    """fsspec has no other label for a result."""
    if info.is_stale:
        message = f"version {info.version} of {info.address!r} may be stale: only one replica confirmed it"
        warnings.warn(message, RuntimeWarning, stacklevel=2)


def collect_paths(paths: Any) -> Any:
    """Returns an iterator's paths as a tuple, so that a dry run does not consume them."""
    return tuple(paths) if isinstance(paths, Iterator) else paths


def describe_file(name: str, info: ObjectInfo) -> Entry:
    return {
        "name": name,
        "type": "file",
        "size": info.size,
        "version": info.version,
        "mtime": info.modified.timestamp(),
    }


def describe_directory(name: str) -> Entry:
    return {"name": name, "type": "directory", "size": 0}
