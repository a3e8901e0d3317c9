"""Shows the pending files of a cache to the reads that the cache passes to its target."""

import contextlib
from collections.abc import Iterator, Sequence
from contextvars import ContextVar
from typing import Any

from jesper._filesystem_cached_writer import CachedWriter

_overlay_files: ContextVar[Sequence[CachedWriter]] = ContextVar("overlay_files", default=())


@contextlib.contextmanager
def overlay_files(files: Sequence[CachedWriter]) -> Iterator[None]:
    token = _overlay_files.set(files)
    try:
        yield
    finally:
        _overlay_files.reset(token)


def describe_overlay(path: str, prefix_address: str, name_prefix: str = "") -> dict[str, dict[str, Any]]:
    """Returns the entries at or below `path` by name, with the directories. `prefix_address` is that of `path`."""
    entries: dict[str, dict[str, Any]] = {}
    for file in _overlay_files.get():
        if f"{file.address}/".startswith(prefix_address + name_prefix):
            name = path + file.address[len(prefix_address) - 1 :]
            entries[name] = {"name": name, "type": "file", "size": file.size}
            while name != path:
                name = name.rpartition("/")[0]
                entries.setdefault(name, {"name": name, "type": "directory", "size": 0})
    return entries
