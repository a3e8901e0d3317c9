"""Keeps the guarantees of the file system behind `simplecache::`, `filecache::` and `blockcache::`."""

import functools
import os
from collections.abc import Callable
from typing import Any

from fsspec.implementations.cached import CachingFileSystem, SimpleCacheFileSystem, WholeFileCacheFileSystem
from fsspec.spec import AbstractFileSystem

from jesper._callers import has_omitting_mapper
from jesper._filesystem_cached_writer import CachedWriter
from jesper._filesystem_files import create_exists_error, discard_open_writers
from jesper._filesystem_overlay import overlay_files
from jesper._filesystem_transaction import FileTransaction, IndexedEntryQueue, KeyChange, create_order_error

Method = Callable[..., Any]

ENTRY_TYPES_BY_PREDICATE = {"exists": {"file", "directory"}, "isfile": {"file"}}
# A cache passes these reads to its target, which lacks the pending files.
VALUE_READS = {"get_file", "read_bytes", "read_text"}
METADATA_READS = {"du", "expand_path", "find", "glob", "info", "listdir", "ls", "size", "sizes", "stat", "walk"}
OVERRIDDEN_ATTRIBUTES = VALUE_READS | METADATA_READS | {"transaction_type", "_intrans"}


class CacheTransaction(FileTransaction):
    """Defers the files that a cache opens. The target runs the other calls, and refuses to change those files."""

    files: IndexedEntryQueue
    queue_type = IndexedEntryQueue

    def __init__(self, cache: Any, **options: object) -> None:
        super().__init__(cache, **options)
        self._target = find_target(cache)
        self._target._cache_transactions[id(self)] = self

    def list_closed_addresses(self, prefix: str) -> list[str]:
        """A file that is still open follows every call so far, so its commit cannot reorder them."""
        if (cache := self.fs) is None or not cache._intrans:
            return []
        files = self.files.entries_by_prefix.get(prefix, []) if prefix else self.files
        return [file.address for file in list(files) if file.closed and file.is_pending]

    def _commit_entries(self, entries: list[Any]) -> None:
        if self._target._intrans:
            # The enclosing transaction orders these files among its own changes.
            discard_open_writers(entries)
            self._target._deferred_changes.opened_addresses.update(file.address for file in entries)
            self._target.transaction.files.extend(entries)
        else:
            super()._commit_entries(entries)


def register_cache_overrides() -> None:
    """Caches of other file systems keep their behavior."""
    for name, entry_types in ENTRY_TYPES_BY_PREDICATE.items():
        override_method(CachingFileSystem, name, functools.partial(has_entry_type, entry_types))
    override_method(WholeFileCacheFileSystem, "cat", read_files)
    for owner in (WholeFileCacheFileSystem, SimpleCacheFileSystem):
        override_method(owner, "_open", open_file)
        override_method(owner, "_check_file", find_local_copy)
        override_method(owner, "info", get_info)
        override_method(owner, "pipe_file", pipe_file)
    # Earlier versions of fsspec call `_check_file` instead.
    if hasattr(WholeFileCacheFileSystem, "_check_file_async"):
        override_method(WholeFileCacheFileSystem, "_check_file_async", find_local_copy_async)
    override_method(SimpleCacheFileSystem, "ls", list_directory)
    override_method(WholeFileCacheFileSystem, "open_many", open_many_files)
    override_method(WholeFileCacheFileSystem, "commit_many", commit_many_files)
    override_method(CachingFileSystem, "start_transaction", start_transaction)
    override_method(CachingFileSystem, "_open", open_block_cache_file)
    override_attributes()


def override_attributes() -> None:
    """A cache resolves these names in `__getattribute__`, where a method or property of its class has no effect."""
    original = CachingFileSystem.__getattribute__

    def get_attribute(cache: Any, name: str) -> Any:
        value = original(cache, name)
        if name not in OVERRIDDEN_ATTRIBUTES or "fs" not in object.__getattribute__(cache, "__dict__"):
            return value
        if getattr(find_target(cache), "protocol", None) != "jesper":
            return value
        if name == "transaction_type":
            return CacheTransaction
        if name == "_intrans":
            # A forked process is outside its parent's transaction, which could never commit its writes.
            return value and getattr(cache._transaction, "pid", None) == os.getpid()
        return functools.update_wrapper(functools.partial(forward_read, cache, name, value), value)

    CachingFileSystem.__getattribute__ = get_attribute


def list_overlay_files(cache: Any) -> list[CachedWriter]:
    """Returns the closed files that are the last change of their keys in a transaction."""
    # In its own transaction, fsspec defines these reads of `simplecache::` to return the previous values.
    owners = [find_target(cache)] if isinstance(cache, SimpleCacheFileSystem) else [cache, find_target(cache)]
    entries = [entry for owner in owners if owner._intrans for entry in list(owner.transaction.files)]
    last_changes = {
        entry.address: entry
        for entry in sorted(entries, key=lambda entry: entry.sequence_number)
        if isinstance(entry, KeyChange) or (entry.closed and entry.is_pending)
    }
    return [entry for entry in last_changes.values() if isinstance(entry, CachedWriter)]


def forward_read(cache: Any, name: str, original: Method, /, *arguments: Any, **options: Any) -> Any:
    """Calls the method `name` so that it sees the files of `list_overlay_files`."""
    if not (files := list_overlay_files(cache)):
        return original(*arguments, **options)
    path = arguments[0] if arguments else options.get("path", options.get("rpath", ""))
    if name == "walk" or (name in VALUE_READS and options.get("version") is None and find_pending_writer(cache, path)):
        # The generic method uses `ls` or `open` of `cache`.
        return getattr(AbstractFileSystem, name)(cache, *arguments, **options)
    with overlay_files(files):
        return original(*arguments, **options)


def start_transaction(original: Method, cache: Any) -> Any:
    """The original drops the files of a current transaction."""
    return cache.transaction if cache._intrans else original(cache)


def pipe_file(
    original: Method, cache: Any, path: str, value: Any = None, mode: str = "overwrite", **options: Any
) -> None:
    """For the mode `create`, the original writes unconditionally, in fsspec 2026.6 even without a check."""
    if mode == "create":
        with cache.open(path, "xb", **options) as file:
            file.write(value)
    else:
        original(cache, path, value, mode=mode, **options)


def override_method(owner: type, name: str, override: Method) -> None:
    """`override` receives the original method before the arguments."""
    original = getattr(owner, name)

    @functools.wraps(original)
    def call_method(instance: Any, /, *arguments: Any, **options: Any) -> Any:
        if getattr(target := find_target(instance), "protocol", None) == "jesper":
            target._require_own_snapshot(options)
            return override(original, instance, *arguments, **options)
        return original(instance, *arguments, **options)

    setattr(owner, name, call_method)


def find_target(instance: Any) -> Any:
    return find_target(instance.fs) if isinstance(instance.fs, CachingFileSystem) else instance.fs


def has_entry_type(entry_types: set[str], _: Method, cache: Any, path: str, **options: Any) -> bool:
    """The original takes every exception of `info` for a missing file."""
    try:
        return cache.info(path, **options)["type"] in entry_types
    except FileNotFoundError:
        return False


def read_files(
    original: Method,
    cache: Any,
    path: Any,
    recursive: bool = False,
    on_error: str = "raise",
    *arguments: Any,
    **options: Any,
) -> Any:
    result = original(cache, path, recursive, "return" if on_error == "omit" else on_error, *arguments, **options)
    if has_omitting_mapper():
        raise_read_failure(result)
    return omit_missing_files(result) if on_error == "omit" else result


def list_pending_entries(cache: Any, path: str) -> list[Any]:
    """Returns the changes of `path` in the transactions of `cache` and its target, oldest first."""
    target = find_target(cache)
    address = target._parse_path(cache._strip_protocol(path)).address
    entries = [
        entry
        for filesystem in (cache, target)
        if filesystem._intrans
        for entry in list(filesystem.transaction.files)
        if entry.address == address and (isinstance(entry, KeyChange) or entry.is_pending)
    ]
    return sorted(entries, key=lambda entry: entry.sequence_number)


def find_pending_writer(cache: Any, path: str) -> CachedWriter | None:
    """Returns the last finished change of `path` in a transaction, if it has a local file."""
    entries = [entry for entry in list_pending_entries(cache, path) if isinstance(entry, KeyChange) or entry.closed]
    return entries[-1] if entries and isinstance(entries[-1], CachedWriter) else None


def start_lookup(cache: Any, path: str) -> None:
    """Raises if the cached copy is older than a change in the target's transaction."""
    target = find_target(cache)
    parts = target._parse_path(cache._strip_protocol(path))
    target._require_readable(parts)
    cache._jesper_directory.record_access(parts.address)


async def find_local_copy_async(original: Method, cache: Any, path: str) -> Any:
    if (file := find_pending_writer(cache, path)) is not None:
        return file.name
    start_lookup(cache, path)
    return await original(cache, path)


def find_local_copy(original: Method, cache: Any, path: str) -> Any:
    if (file := find_pending_writer(cache, path)) is None:
        start_lookup(cache, path)
        return original(cache, path)
    if isinstance(cache, SimpleCacheFileSystem):
        return file.name
    return {"original": file.path, "fn": file.name, "blocks": True}, file.name


def get_info(original: Method, cache: Any, path: str, **options: Any) -> Any:
    """The original describes the transaction's first writer of `path`, even if that is discarded."""
    path = cache._strip_protocol(path)
    if (entries := list_pending_entries(cache, path)) and isinstance(entries[-1], CachedWriter):
        return {"name": path, "size": entries[-1].size, "type": "file"}
    if cache._intrans and any(file.path == path for file in list(cache.transaction.files)):
        return cache.fs.info(path, **options)
    return original(cache, path, **options)


def list_directory(original: Method, cache: Any, path: str, detail: bool = True, **options: Any) -> Any:
    """The original adds an entry for each writer of the transaction, and raises if that has no local file."""
    if not cache._intrans:
        return original(cache, path, detail, **options)
    files = list_overlay_files(cache) + [file for file in list(cache.transaction.files) if file.is_pending]
    with overlay_files(sorted(files, key=lambda file: file.sequence_number)):
        return cache.fs.ls(cache._strip_protocol(path), detail=detail, **options)


def copy_current_value(cache: Any, file: CachedWriter) -> None:
    target, entries = find_target(cache), list_pending_entries(cache, file.path)
    file.require_no_concurrent_writer(entries)
    if entries and not isinstance(entries[-1], KeyChange):
        if not (isinstance(entries[-1], CachedWriter) and entries[-1].closed):
            raise create_order_error(file.path)
        with open(entries[-1].name, "rb") as source:
            file.load_contents(source)
    elif "r" in file.mode or target.exists(file.path):
        # The cached copy can be stale.
        with target.open(file.path, "rb") as source:
            file.load_contents(source)


def open_file(original: Method, cache: Any, path: str, mode: str = "rb", **options: Any) -> Any:
    """The original's writable file is uploaded by every `close`, and ignores the mode `x`."""
    if "r" in mode and "+" not in mode:
        return original(cache, path, mode, **options)
    path, target = cache._strip_protocol(path), find_target(cache)
    if "x" in mode and find_pending_writer(cache, path) is not None:
        raise create_exists_error(path)
    cache._mkcache()
    cache_path = os.path.join(cache.storage[-1], cache._mapper(path))
    autocommit = options.get("autocommit", True)
    writer = target._open_writer(path, "x" in mode, None if autocommit else cache._transaction)
    address = target._parse_path(path).address
    directory = cache._jesper_directory
    directory.record_access(address)
    file = CachedWriter(writer, path, address, autocommit and not target._intrans, directory, cache_path, mode)
    try:
        if "r" in mode or "a" in mode:
            copy_current_value(cache, file)
        if "r" in mode:
            file.seek(0)
    except BaseException:
        file.discard()
        raise
    target._deferred_changes.opened_addresses.add(address)
    if autocommit and target._intrans:
        target.transaction.files.append(file)
    elif not autocommit and "r" in mode and cache._intrans:
        # fsspec queues no file whose mode contains `r`.
        cache.transaction.files.append(file)
    return file


def open_block_cache_file(original: Method, cache: Any, *arguments: Any, **options: Any) -> Any:
    """The target opens the file, which joins the transaction of `cache`."""
    if not options.get("autocommit", True):
        options.setdefault("cache_transaction", cache._transaction)
    return original(cache, *arguments, **options)


def open_many_files(original: Method, cache: Any, open_files: Any, **options: Any) -> Any:
    if "r" in open_files.mode and "+" not in open_files.mode:
        return original(cache, open_files, **options)
    return [opener.open() for opener in open_files]


def commit_many_files(_: Method, cache: Any, open_files: list[Any]) -> None:
    for file in open_files:
        if not file.closed:
            file.close()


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
