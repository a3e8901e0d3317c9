"""Keeps the guarantees of the file system behind `simplecache::`, `filecache::` and `blockcache::`."""

from collections.abc import Callable
from typing import Any

from fsspec.implementations.cached import CachingFileSystem, LocalTempFile

from jesper._callers import find_aborting_exception, get_package, iterate_frames

ENTRY_TYPES_BY_PREDICATE = {"exists": {"file", "directory"}, "isfile": {"file"}}


def register_cache_predicates() -> None:
    """A cache takes every exception of its target's `info` for a missing file. Other targets keep that behavior."""
    for name, entry_types in ENTRY_TYPES_BY_PREDICATE.items():
        setattr(CachingFileSystem, name, wrap_predicate(getattr(CachingFileSystem, name), entry_types))


def wrap_predicate(predicate: Callable[..., bool], entry_types: set[str]) -> Callable[..., bool]:
    def has_entry_type(cache: Any, path: str, *arguments: Any, **options: Any) -> bool:
        if cache.fs.protocol != "jesper":
            return predicate(cache, path, *arguments, **options)
        try:
            return cache.info(path, **options)["type"] in entry_types
        except FileNotFoundError:
            return False

    return has_entry_type


def discard_aborted_cache_file() -> bool:
    """Discards the cache's local file that makes the call, if its `with` block has raised. Returns whether it did."""
    frame = next(
        (
            frame
            for frame in iterate_frames()
            if frame.f_code is LocalTempFile.commit.__code__ or get_package(frame) not in ("fsspec", "jesper")
        ),
        None,
    )
    if frame is None or get_package(frame) != "fsspec" or find_aborting_exception() is None:
        return False
    frame.f_locals["self"].discard()
    return True
