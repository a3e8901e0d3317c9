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
from jesper._filesystem_transaction import complete_entries

Method = Callable[..., Any]

ENTRY_TYPES_BY_PREDICATE = {"exists": {"file", "directory"}, "isfile": {"file"}}


def register_cache_overrides() -> None:
    """Caches of other file systems keep their behavior."""
    for name, entry_types in ENTRY_TYPES_BY_PREDICATE.items():
        override_method(CachingFileSystem, name, functools.partial(has_entry_type, entry_types))
    override_method(WholeFileCacheFileSystem, "cat", read_files)
    override_method(WholeFileCacheFileSystem, "_open", open_file)
    override_method(SimpleCacheFileSystem, "_open", open_file)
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
        if "r" in mode or ("a" in mode and target.exists(path)):
            # The cached copy can be stale.
            with target.open(path, "rb") as source:
                shutil.copyfileobj(source, file)
            if "r" in mode:
                file.seek(0)
    except BaseException:
        file.discard()
        raise
    if autocommit and target._intrans:
        target.transaction.files.append(file)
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
