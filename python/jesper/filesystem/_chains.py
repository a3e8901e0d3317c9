"""Checks each fsspec file system that is layered over a pool, and replaces fsspec's caches with `CachedFileSystem`.

fsspec never tells a target about the layers above it, so this module adds two attributes to fsspec's classes.
The file systems that do not reach a pool keep their behavior.
"""

import io
import sys
from collections.abc import Iterator, Mapping
from typing import Any

from fsspec.core import OpenFile
from fsspec.implementations.cached import CachingFileSystem, SimpleCacheFileSystem, WholeFileCacheFileSystem
from fsspec.spec import AbstractFileSystem

from jesper._session import resolve_config_path
from jesper.errors import InvalidArgumentError
from jesper.files import ObjectReader
from jesper.filesystem._base import require_no_version_option
from jesper.filesystem._cache import CachedFileSystem, LocalCopy, get_instance_attributes
from jesper.filesystem._filesystem import JesperFileSystem


def register_chain_hooks() -> None:
    # fsspec sets this attribute after `__init__`, during which the first chain imports this module.
    AbstractFileSystem.storage_options = property(get_storage_options, set_storage_options)
    CachingFileSystem._check_instance_cache = classmethod(find_reusable_cache)


def get_storage_options(filesystem: object) -> Any:
    try:
        return get_instance_attributes(filesystem)["storage_options"]
    except KeyError:
        raise AttributeError("storage_options") from None


def set_storage_options(layer: Any, options: Any) -> None:
    get_instance_attributes(layer)["storage_options"] = options
    if isinstance(layer, JesperFileSystem) or not isinstance(options, Mapping):
        return
    if (source := find_url_target(options) or next(iterate_pool_sources(layer, set()), None)) is None:
        return
    require_no_ignored_option(options, source)
    if not isinstance(layer, CachingFileSystem):
        return
    if not isinstance(layer, WholeFileCacheFileSystem):
        raise InvalidArgumentError(
            "blockcache:: cannot cache a pool; use simplecache::jesper://, "
            "or jesper:// alone, which downloads only the parts of a file that are read"
        )
    if type(layer) not in (SimpleCacheFileSystem, WholeFileCacheFileSystem):
        # The conversion would drop the methods of a subclass.
        raise InvalidArgumentError(f"{type(layer).__name__} cannot cache a pool; use simplecache::jesper://")
    if not isinstance(layer.fs, JesperFileSystem):
        raise InvalidArgumentError(
            f"a cache of {type(layer.fs).__name__} would miss the changes in its pool; "
            "put the cache directly before jesper://, as in zip://MEMBER::simplecache::jesper://OWNER:NAMESPACE/KEY"
        )
    CachedFileSystem.convert_instance(layer)


def find_reusable_cache(cache_class: Any, token: str) -> object:
    """fsspec would reuse a cache and its target after `$JESPER_CONFIG` or the working directory has changed."""
    cache = type(cache_class)._check_instance_cache(cache_class, token)
    if isinstance(cache, CachedFileSystem) and (target := find_url_target(cache.storage_options)) is not None:
        return cache if target._config == cache._config else None
    return cache


def find_url_target(options: Mapping[str, Any]) -> JesperFileSystem | None:
    """Returns the file system in which the chained URL with these top-level `options` ends, if that is a pool."""
    target_options = options.get("target_options") or {}
    if options.get("target_protocol") == "jesper":
        return JesperFileSystem(**target_options)
    return find_url_target(target_options) if target_options else None


def iterate_pool_sources(layer: object, visited_ids: set[int]) -> Iterator[object]:
    """Yields the file systems and files of pools from which `layer` reads."""
    if isinstance(layer, JesperFileSystem | ObjectReader | LocalCopy):
        yield layer
    elif isinstance(layer, AbstractFileSystem | OpenFile | io.IOBase) and id(layer) not in visited_ids:
        visited_ids.add(id(layer))
        for name, value in list(get_instance_attributes(layer).items()):
            # `reference://` has a file system for each protocol.
            for source in list(value.values()) if name == "fss" and isinstance(value, dict) else [value]:
                yield from iterate_pool_sources(unwrap_arrow_filesystem(source), visited_ids)


def unwrap_arrow_filesystem(source: Any) -> object:
    """Returns the fsspec file system that pyarrow's file system `source` wraps, or else `source`."""
    if (arrow := sys.modules.get("pyarrow._fs")) is None:
        return source
    while type(source) is arrow.SubTreeFileSystem:
        source = source.base_fs
    return getattr(source.handler, "fs", None) if type(source) is arrow.PyFileSystem else source


def require_no_ignored_option(options: Mapping[str, Any], source: object) -> None:
    """fsspec passes the top-level options of a chained URL only to its first layer, which ignores unknown ones."""
    require_no_version_option(options)
    if (snapshot := options.get("snapshot")) not in (None, getattr(source, "_snapshot", None)):
        raise InvalidArgumentError(
            f"only the first layer of a chain receives snapshot={snapshot!r}; "
            f"write jesper://OWNER:NAMESPACE@{snapshot}/KEY instead, or pass jesper={{'snapshot': {snapshot!r}}}"
        )
    if (config := options.get("config")) and resolve_config_path(config) != getattr(source, "_config", None):
        raise InvalidArgumentError(
            f"only the first layer of a chain receives config={config!r}; pass jesper={{'config': {config!r}}}"
        )
