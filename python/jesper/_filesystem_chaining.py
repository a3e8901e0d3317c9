"""Keeps the guarantees of the file system behind `simplecache::`, `filecache::` and `blockcache::`."""

import functools
import os
import shutil
from collections.abc import Callable
from typing import Any

from fsspec.implementations.cached import (
    CachingFileSystem,
    SimpleCacheFileSystem,
    WholeFileCacheFileSystem,
    WriteCachedTransaction,
)

from jesper._callers import has_omitting_mapper
from jesper._filesystem_cached_writer import CachedWriter
from jesper._filesystem_transaction import KeyChange, complete_entries, create_order_error

Method = Callable[..., Any]

ENTRY_TYPES_BY_PREDICATE = {"exists": {"file", "directory"}, "isfile": {"file"}}


def register_cache_overrides() -> None:
    """Caches of other file systems keep their behavior."""
    for name, entry_types in ENTRY_TYPES_BY_PREDICATE.items():
        override_method(CachingFileSystem, name, functools.partial(has_entry_type, entry_types))
    override_method(WholeFileCacheFileSystem, "cat", read_files)
    for owner in (WholeFileCacheFileSystem, SimpleCacheFileSystem):
        override_method(owner, "_open", open_file)
        override_method(owner, "_check_file", find_local_copy)
        override_method(owner, "info", get_info)
    override_method(WholeFileCacheFileSystem, "open_many", open_many_files)
    override_method(WholeFileCacheFileSystem, "commit_many", commit_many_files)
    override_method(WriteCachedTransaction, "complete", complete_transaction)


def override_method(owner: type, name: str, override: Method) -> None:
    """`override` receives the original method before the arguments."""
    original = getattr(owner, name)

    @functools.wraps(original)
    def call_method(instance: Any, /, *arguments: Any, **options: Any) -> Any:
        if getattr(find_target(instance), "protocol", None) == "jesper":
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
        if (entry if isinstance(entry, KeyChange) else target._parse_path(entry.path)).address == address
        and (isinstance(entry, KeyChange) or not (entry._is_discarded or entry._failure))
    ]
    return sorted(entries, key=lambda entry: entry.sequence_number)


def find_pending_writer(cache: Any, path: str) -> CachedWriter | None:
    """Returns the last finished change of `path` in a transaction, if it has a local file."""
    entries = [entry for entry in list_pending_entries(cache, path) if isinstance(entry, KeyChange) or entry.closed]
    return entries[-1] if entries and isinstance(entries[-1], CachedWriter) else None


def find_local_copy(original: Method, cache: Any, path: str) -> Any:
    if (file := find_pending_writer(cache, path)) is None:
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


def copy_current_value(cache: Any, file: CachedWriter) -> None:
    target, entries = find_target(cache), list_pending_entries(cache, file.path)
    file.require_no_concurrent_writer(entries)
    if entries and not isinstance(entries[-1], KeyChange):
        if not (isinstance(entries[-1], CachedWriter) and entries[-1].closed):
            raise create_order_error(file.path)
        with open(entries[-1].name, "rb") as source:
            shutil.copyfileobj(source, file)
    elif "r" in file.mode or target.exists(file.path):
        # The cached copy can be stale.
        with target.open(file.path, "rb") as source:
            shutil.copyfileobj(source, file)


def open_file(original: Method, cache: Any, path: str, mode: str = "rb", **options: Any) -> Any:
    """The original's writable file is uploaded by every `close`, and ignores the mode `x`."""
    if "r" in mode and "+" not in mode:
        return original(cache, path, mode, **options)
    path, target = cache._strip_protocol(path), find_target(cache)
    cache._mkcache()
    cache_path = os.path.join(cache.storage[-1], cache._mapper(path))
    autocommit = options.get("autocommit", True)
    writer = target._open_writer(path, "x" in mode, not target._intrans)
    file = CachedWriter(writer, path, autocommit and not target._intrans, cache_path, mode)
    try:
        if "r" in mode or "a" in mode:
            copy_current_value(cache, file)
        if "r" in mode:
            file.seek(0)
    except BaseException:
        file.discard()
        raise
    if autocommit and target._intrans:
        target.transaction.files.append(file)
    elif not autocommit and "r" in mode and cache._intrans:
        # fsspec queues no file whose mode contains `r`.
        cache.transaction.files.append(file)
    return file


def open_many_files(original: Method, cache: Any, open_files: Any, **options: Any) -> Any:
    if "r" in open_files.mode and "+" not in open_files.mode:
        return original(cache, open_files, **options)
    return [opener.open() for opener in open_files]


def commit_many_files(_: Method, cache: Any, open_files: list[Any]) -> None:
    for file in open_files:
        if not file.closed:
            file.close()


def complete_transaction(_: Method, transaction: Any, commit: bool = True) -> None:
    """The original uploads the local files, including discarded ones."""
    files = list(transaction.files)
    transaction.files.clear()
    transaction.fs._intrans, transaction.fs._transaction, transaction.fs = False, None, None
    complete_entries(files, commit)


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
