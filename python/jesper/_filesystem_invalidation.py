"""Removes the copies that `simplecache::` and `filecache::` hold of the keys that this process changes."""

import contextlib
import os
import weakref
from collections.abc import Iterator
from typing import Any, Self

# Unlike a `WeakSet`, these can be copied while another thread adds an entry.
_directories: weakref.WeakValueDictionary[int, "CacheDirectory"] = weakref.WeakValueDictionary()
_active_reads: weakref.WeakValueDictionary[int, "CacheRead"] = weakref.WeakValueDictionary()


class CacheDirectory:
    """The writable directory of a cache. It is registered until the cache drops it."""

    def __init__(self, cache: Any) -> None:
        self.path = os.fspath(cache.storage[-1])
        self._mapper = cache._mapper
        _directories[id(self)] = self

    def remove_copies(self, address: str) -> None:
        """Each spelling of a path has its own copy."""
        for path in (address, address.replace(":", "/", 1)):
            for prefix in ("", "/", "jesper://"):
                # A program's own mapper can reject a path that it has never seen.
                with contextlib.suppress(OSError, LookupError, ValueError):
                    os.remove(os.path.join(self.path, self._mapper(prefix + path)))


class CacheRead:
    """A read behind a cache. A concurrent change can remove the copy that it selects, or outdate its download."""

    def __init__(self, directory: CacheDirectory, addresses: set[str] | None) -> None:
        """`addresses` is None for a read of a pattern or a directory."""
        self._addresses = addresses
        self._directory = directory
        self.changed_addresses: set[str] = set()

    def __enter__(self) -> Self:
        _active_reads[id(self)] = self
        return self

    def __exit__(self, *details: object) -> None:
        del _active_reads[id(self)]
        for address in self.changed_addresses.copy():
            if self._addresses is None or address in self._addresses:
                self._directory.remove_copies(address)

    def is_removal_error(self, error: object) -> bool:
        """`error` can also be a result, in which `cat_ranges` returns its exceptions."""
        if isinstance(error, list):
            return any(map(self.is_removal_error, error))
        if isinstance(error, FileNotFoundError):
            return str(error.filename).startswith(self._directory.path)
        # `simplecache::` calls `open(None)` if the copy is removed after its download.
        return isinstance(error, TypeError)


@contextlib.contextmanager
def invalidate_copies(*addresses: str) -> Iterator[None]:
    """Encloses a change of `addresses`. A change that raises may still have taken effect."""
    try:
        yield
    finally:
        for read_reference in _active_reads.valuerefs():
            if (read := read_reference()) is not None:
                read.changed_addresses.update(addresses)
        for reference in _directories.valuerefs():
            if (directory := reference()) is not None:
                for address in addresses:
                    directory.remove_copies(address)
