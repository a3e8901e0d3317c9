"""Removes the copies that `simplecache::` and `filecache::` hold of the keys that this process changes."""

import contextlib
import functools
import os
import weakref
from collections.abc import Iterator
from typing import Any, Self

from fsspec.implementations.cache_mapper import HashCacheMapper

# Unlike a `WeakSet`, these can be copied while another thread adds an entry.
_directories: weakref.WeakValueDictionary[int, "CacheDirectory"] = weakref.WeakValueDictionary()
_active_reads: weakref.WeakValueDictionary[int, "CacheRead"] = weakref.WeakValueDictionary()
# The reads of other threads never end in a forked child.
os.register_at_fork(after_in_child=_active_reads.clear)


def list_copy_names(mapper: Any, address: str) -> list[str]:
    """Each spelling of a path has its own copy."""
    names = []
    for path in (address, address.replace(":", "/", 1)):
        for prefix in ("", "/", "jesper://"):
            # A program's own mapper can reject a path that it has never seen.
            with contextlib.suppress(OSError, LookupError, ValueError):
                names.append(mapper(prefix + path))
    return names


@functools.lru_cache
def list_hashed_names(address: str) -> list[str]:
    return list_copy_names(HashCacheMapper(), address)


class CacheDirectory:
    """The writable directory of a cache. It is registered until the cache drops it."""

    def __init__(self, cache: Any) -> None:
        self.path = os.fspath(cache.storage[-1])
        self._mapper = cache._mapper
        self._has_hashed_names = type(self._mapper) is HashCacheMapper
        self._accessed_addresses: set[str] = set()
        _directories[id(self)] = self

    def record_access(self, address: str) -> None:
        if not self._has_hashed_names:
            self._accessed_addresses.add(address)

    def remove_copies(self, address: str, excluded_path: str | None = None) -> None:
        if self._has_hashed_names:
            names = list_hashed_names(address)
        else:
            # With `same_names`, the file can be the copy of another key, or belong to the program.
            names = list_copy_names(self._mapper, address) if address in self._accessed_addresses else []
        for name in names:
            if os.access(path := os.path.join(self.path, name), os.F_OK):
                with contextlib.suppress(OSError):
                    if excluded_path is None or os.path.realpath(path) != os.path.realpath(excluded_path):
                        os.remove(path)


class CacheRead:
    """A read behind a cache. A concurrent change can remove the copy that it selects, or outdate its download.

    The commit of a `CachedWriter` counts as a read, because its file becomes a copy just as a download does.
    """

    def __init__(self, directory: CacheDirectory, addresses: set[str] | None) -> None:
        """`addresses` is None for a read of a pattern or a directory."""
        self._addresses = addresses
        self._directory = directory
        self.changed_addresses: set[str] = set()

    def __enter__(self) -> Self:
        _active_reads[id(self)] = self
        return self

    def __exit__(self, *details: object) -> None:
        for address in self._select_addresses(self.changed_addresses):
            self._directory.remove_copies(address)
        # Only now can other reads trust the copies again.
        _active_reads.pop(id(self), None)

    def may_find_outdated_copy(self) -> bool:
        """Returns whether another active read can have downloaded one of these keys before its change."""
        return any(
            self._select_addresses(other._select_addresses(other.changed_addresses))
            and os.path.realpath(other._directory.path) == os.path.realpath(self._directory.path)
            for reference in _active_reads.valuerefs()
            if (other := reference()) is not None and other is not self and other.changed_addresses
        )

    def _select_addresses(self, addresses: set[str]) -> set[str]:
        return addresses.copy() if self._addresses is None else addresses & self._addresses

    def is_removal_error(self, error: object) -> bool:
        """`error` can also be a result, in which `cat_ranges` returns its exceptions."""
        if isinstance(error, list):
            return any(map(self.is_removal_error, error))
        if isinstance(error, FileNotFoundError):
            return error.filename is not None and os.path.abspath(str(error.filename)).startswith(
                os.path.abspath(self._directory.path)
            )
        # `simplecache::` calls `open(None)` if the copy is removed after its download.
        return isinstance(error, TypeError)


@contextlib.contextmanager
def invalidate_copies(
    *addresses: str, excluded_path: str | None = None, excluded_read: CacheRead | None = None
) -> Iterator[None]:
    """Encloses a change of `addresses`. A change that raises may have taken effect.

    It keeps the copy at `excluded_path`, and does not outdate `excluded_read`.
    """
    try:
        yield
    finally:
        for read_reference in _active_reads.valuerefs():
            if (read := read_reference()) is not None and read is not excluded_read:
                read.changed_addresses.update(addresses)
        directories = [
            directory
            for reference in _directories.valuerefs()
            if (directory := reference()) is not None and os.access(directory.path, os.F_OK)
        ]
        for address in addresses:
            for directory in directories:
                directory.remove_copies(address, excluded_path)
