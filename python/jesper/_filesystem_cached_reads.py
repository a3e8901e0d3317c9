"""Makes a read behind `simplecache::` and `filecache::` return the value that it selects."""

import contextlib
import functools
import hashlib
import os
import uuid
from glob import has_magic
from typing import Any

from fsspec.asyn import sync
from fsspec.implementations.cached import CachingFileSystem, SimpleCacheFileSystem, WholeFileCacheFileSystem

from jesper._filesystem_chaining import Method, find_pending_writer, find_target, override_method, start_lookup
from jesper._filesystem_invalidation import CacheDirectory, CacheRead
from jesper.errors import InvalidArgumentError, JesperError


def register_read_overrides() -> None:
    # The subclass is first, so that it wraps no inherited method twice.
    for owner in (SimpleCacheFileSystem, WholeFileCacheFileSystem):
        override_method(owner, "_open", open_selected_value)
        for name in ("cat", "cat_ranges"):
            override_method(owner, name, functools.partial(read_value, name))
        for name in ("_cat_file", "_cat_ranges"):
            override_method(owner, name, functools.partial(read_value_async, name))
    override_method(WholeFileCacheFileSystem, "open_many", open_selected_values)
    override_method(CachingFileSystem, "get", download_files)
    CachingFileSystem.__setattr__ = set_cache_attribute


def set_cache_attribute(cache: Any, name: str, value: Any) -> None:
    """Registers a cache when it gets its target. The first cache's `__init__` starts before this module's import."""
    object.__setattr__(cache, name, value)
    if name not in ("fs", "storage_options") or "fs" not in object.__getattribute__(cache, "__dict__"):
        return
    if getattr(target := find_target(cache), "protocol", None) != "jesper":
        return
    if name == "storage_options":
        # fsspec passes the top-level options of a chained URL only to its first file system.
        target._require_own_snapshot(value)
        return
    if target._snapshot is not None:
        digest = hashlib.sha256(repr((target._config, target._snapshot)).encode()).hexdigest()
        cache.storage = [os.path.join(directory, f"snapshot-{digest}") for directory in cache.storage]
        cache._metadata._storage = cache.storage
        cache._mkcache()
        cache.load_cache()
    cache._jesper_directory = CacheDirectory(cache)


def require_no_version_option(options: dict[str, Any]) -> None:
    """`fsspec.open` passes its options to the file system's constructor, and none to `open`."""
    if options.get("version") is not None:
        raise InvalidArgumentError("version is not a storage option; pass it to the file system's open or cat")


def select_uncached_target(cache: Any, options: dict[str, Any]) -> Any:
    """Returns the target if `options` has a `version`, because a cache holds one value for each path."""
    if options.get("version") is None:
        return None
    if cache.compression:
        raise InvalidArgumentError(f"a cache with compression={cache.compression!r} cannot read a version")
    return cache.fs


def select_fallback_target(cache: Any, error: object) -> Any:
    """Returns the file system that repeats a read whose copy was removed."""
    if cache.compression:
        raise JesperError(f"the read of the decompressed copy failed; retry it: {error}")
    return cache.fs


def start_read(cache: Any, arguments: tuple[Any, ...], options: dict[str, Any], name: str) -> CacheRead:
    selection = arguments[0] if arguments else options.get("path", options.get("paths"))
    paths = selection if isinstance(selection, list) else [selection]
    is_literal = all(isinstance(path, str) and not has_magic(path) for path in paths)
    if not is_literal or (name == "cat" and (len(arguments) > 1 or options.get("recursive"))):
        return CacheRead(cache._jesper_directory, None)
    addresses = {find_target(cache)._parse_path(cache._strip_protocol(path)).address for path in paths}
    return CacheRead(cache._jesper_directory, addresses)


def read_value(name: str, original: Method, cache: Any, /, *arguments: Any, **options: Any) -> Any:
    if (target := select_uncached_target(cache, options)) is None:
        with start_read(cache, arguments, options, name) as read:
            result = None
            try:
                if cache.compression or not read.may_find_outdated_copy():
                    result = original(cache, *arguments, **options)
                    if not read.is_removal_error(result):
                        return result
            except Exception as error:
                if not read.is_removal_error(result := error):
                    raise
        target = select_fallback_target(cache, result)
        if name == "_open":
            return open_new_copy(cache, arguments[0])
    return getattr(target, name)(*arguments, **options)


async def read_value_async(name: str, original: Method, cache: Any, /, *arguments: Any, **options: Any) -> Any:
    if (target := select_uncached_target(cache, options)) is None:
        with start_read(cache, arguments, options, name) as read:
            result = None
            try:
                if cache.compression or not read.may_find_outdated_copy():
                    result = await original(cache, *arguments, **options)
                    if not read.is_removal_error(result):
                        return result
            except Exception as error:
                if not read.is_removal_error(result := error):
                    raise
        target = select_fallback_target(cache, result)
    return await getattr(target, name)(*arguments, **options)


def open_new_copy(cache: Any, path: str) -> Any:
    """Opens a download before it becomes the cached copy, so that no other thread can remove or replace it."""
    path = cache._strip_protocol(path)
    if (writer := find_pending_writer(cache, path)) is not None:
        return open(writer.name, "rb")
    start_lookup(cache, path)
    cache._mkcache()
    cache_path = os.path.join(cache.storage[-1], cache._mapper(path))
    download_path = os.path.join(cache.storage[-1], f"{uuid.uuid4().hex}.part")
    with start_read(cache, (path,), {}, "_open"):
        try:
            cache.fs.get_file(path, download_path)
            # `open_local` returns the file's `name`.
            file: Any = open(cache_path, "rb", opener=lambda _, flags: os.open(download_path, flags))  # noqa: SIM115
            os.replace(download_path, cache_path)
        finally:
            with contextlib.suppress(OSError):
                os.remove(download_path)
    file.original = path
    return file


def open_selected_value(original: Method, cache: Any, path: str, mode: str = "rb", **options: Any) -> Any:
    require_no_version_option(cache.storage_options)
    if mode == "rb":
        return read_value("_open", original, cache, path, mode=mode, **options)
    if options.get("version") is not None:
        raise InvalidArgumentError(f"version requires the mode 'rb', but mode is {mode!r}")
    return original(cache, path, mode, **options)


def open_selected_values(original: Method, cache: Any, open_files: Any, **options: Any) -> Any:
    require_no_version_option(cache.storage_options)
    with start_read(cache, ([opener.path for opener in open_files],), {}, "open_many") as read:
        try:
            if not read.may_find_outdated_copy():
                return original(cache, open_files, **options)
        except FileNotFoundError as error:
            if "r" not in open_files.mode or not read.is_removal_error(error):
                raise
    return [opener.open() for opener in open_files]


def download_files(original: Method, cache: Any, rpath: Any, lpath: Any, *arguments: Any, **options: Any) -> Any:
    """The original uses no cached copy either, but takes every name with brackets for a pattern."""
    target = find_target(cache)
    if options.get("version") is not None:
        return target.get(rpath, lpath, *arguments, **options)
    is_pair = isinstance(rpath, str) and isinstance(lpath, str | os.PathLike)
    if is_pair and sync(target.loop, target._has_literal_magic, rpath):
        rpath, lpath = sync(target.loop, target._pair_literal_source, rpath, os.fspath(lpath), os.path.isdir(lpath))
        # Only the cache sees a pending file.
        if isinstance(rpath, str) and cache.isfile(rpath):
            rpath, lpath = [rpath], [lpath]
    return original(cache, rpath, lpath, *arguments, **options)
