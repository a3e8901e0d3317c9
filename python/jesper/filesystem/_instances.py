"""Decides which calls of `fsspec.filesystem` share an instance, and which instances share connections."""

import copy
import os
import threading
import weakref
from typing import Any

from fsspec.config import apply_config
from fsspec.spec import AbstractFileSystem

from jesper._session import resolve_config_path
from jesper.async_client import AsyncClient
from jesper.errors import ConfigError

_clients: weakref.WeakValueDictionary[tuple[object, ...], AsyncClient] = weakref.WeakValueDictionary()


class InstanceCache(type(AbstractFileSystem)):  # type: ignore[misc]  # fsspec has no type annotations.
    """fsspec caches instances by their arguments, and by the class attributes in `_extra_tokenize_attributes`."""

    def __call__(cls, *arguments: Any, **options: Any) -> Any:
        options = apply_config(cls, dict(**dict(zip(["config", "timeout", "snapshot"], arguments)), **options))
        if options.get("config"):
            options["config"] = resolve_config_path(options["config"])
        return super().__call__(**options)

    @property
    def _cache_context(cls) -> tuple[object, ...]:
        """A transaction belongs to an instance, so it would otherwise include the files of unrelated threads."""
        try:
            return threading.get_ident(), find_default_config()
        except ConfigError:
            # This matters only without a `config` argument, and `__init__` then raises it.
            return (threading.get_ident(),)


def find_default_config() -> str | None:
    config = os.environ.get("JESPER_CONFIG")
    return resolve_config_path(config) if config else None


def open_shared_client(config: str | None, timeout: float | None) -> AsyncClient:
    """Returns a client that can be closed on its own. It shares connections until the config file has changed."""
    client_id: tuple[object, ...] = (config, timeout)
    if config is not None and os.path.exists(config):
        client_id += (os.stat(config).st_mtime_ns,)
    if (other_client := _clients.get(client_id)) is None or other_client._is_closed:
        client = _clients[client_id] = AsyncClient(config, timeout=timeout)
    else:
        client = copy.copy(other_client)
        client._sessions, client._is_closed = other_client._sessions.copy(), False
    return client
