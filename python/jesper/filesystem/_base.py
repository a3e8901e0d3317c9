"""The state of a file system: its client, its snapshot and its transaction."""

import asyncio
import contextlib
import os
import warnings
from collections.abc import Iterator, Mapping
from typing import Any

from fsspec.asyn import AsyncFileSystem, get_loop

from jesper._native import Object, Operation, Reader, ReadInfo
from jesper._types import FilePath
from jesper.async_client import AsyncClient
from jesper.errors import InvalidArgumentError, JesperError, NotFoundError, PermissionDeniedError
from jesper.filesystem._instances import InstanceCache, find_default_config, open_shared_client
from jesper.filesystem._paths import PathParts, parse_path
from jesper.filesystem._transaction import DeferredChanges, FileTransaction


class BaseFileSystem(AsyncFileSystem, metaclass=InstanceCache):  # type: ignore[misc]  # fsspec has no type annotations.
    protocol: str | tuple[str, ...] = "jesper"
    root_marker = ""
    transaction_type = FileTransaction
    _extra_tokenize_attributes = ("_cache_context",)
    _transaction_pid: int | None = None

    def __init__(
        self, config: FilePath | None = None, timeout: float | None = None, snapshot: str | None = None, **options: Any
    ) -> None:
        """`config` and `timeout` are those of `Client`. With `snapshot`, it is a read-only view of that snapshot."""
        require_no_version_option(options)
        super().__init__(**options)
        self._config = find_default_config() if config is None else os.fspath(config)
        self._timeout = timeout
        self._snapshot = snapshot
        self._client: AsyncClient | None = None

    @property
    def client(self) -> AsyncClient:
        self._client = self._client or open_shared_client(self._config, self._timeout)
        return self._client

    @property
    def loop(self) -> asyncio.AbstractEventLoop | None:
        """Unlike that of the base class, it is usable after a fork."""
        loop: asyncio.AbstractEventLoop | None = self._loop if self._pid == os.getpid() else get_loop()
        return loop

    @property
    def transaction(self) -> Any:
        return super(BaseFileSystem, self._target).transaction

    def start_transaction(self) -> Any:
        """The base class would drop the changes of a current transaction."""
        return self.transaction if self._intrans else super(BaseFileSystem, self._target).start_transaction()

    @property
    def _target(self) -> "BaseFileSystem":
        """The file system that owns the transaction. A cache shares that of its target."""
        return self

    @property
    def _intrans(self) -> bool:
        """A forked process is outside its parent's transaction, which could never commit its writes."""
        return self._target._transaction_pid == os.getpid()

    @_intrans.setter
    def _intrans(self, is_active: bool) -> None:
        self._transaction_pid = os.getpid() if is_active else None

    def _find_transaction(self) -> FileTransaction | None:
        transaction: FileTransaction | None = self._target._transaction if self._intrans else None
        return transaction

    def _get_changes(self, parts: PathParts | None = None) -> DeferredChanges:
        """Returns the changes of the current transaction. None of them affects `parts` in a snapshot."""
        transaction = self._find_transaction() if parts is None or parts.snapshot is None else None
        return DeferredChanges() if transaction is None else transaction.changes

    def _parse_path(self, path: str) -> PathParts:
        return parse_path(self._strip_protocol(path), self._snapshot)

    def _parse_writable_path(self, path: str) -> PathParts:
        if (parts := self._parse_path(path)).snapshot is not None:
            raise PermissionDeniedError(f"cannot change {path}: snapshot {parts.snapshot!r} is read-only")
        return parts

    def _require_own_snapshot(self, options: Mapping[str, Any]) -> None:
        """fsspec's methods accept any keyword, so a call would ignore `snapshot` and use the current values."""
        if (snapshot := options.get("snapshot")) not in (None, self._snapshot):
            raise InvalidArgumentError(
                f"snapshot={snapshot!r} is only a storage option; pass it to fsspec.filesystem('jesper'), "
                "or name it in the path as OWNER:NAMESPACE@SNAPSHOT/KEY"
            )

    def _require_readable(self, parts: PathParts, version: int | None = None) -> str:
        """Returns the address, unless the read would miss a change of the current transaction."""
        if version is None:
            self._get_changes(parts).require_unchanged(parts.address)
        return parts.address

    def _create_reader_operation(self, parts: PathParts, version: int | None) -> "Operation[Reader]":
        address = self._require_readable(parts, version)
        return self.client._session.open_reader(address, (version, parts.snapshot, False), None)


@contextlib.contextmanager
def convert_read_errors(snapshot: str | None) -> Iterator[None]:
    """fsspec takes any `OSError`, such as a lack of file descriptors, for a missing file."""
    try:
        with require_snapshot_data(snapshot):
            yield
    except OSError as error:
        if isinstance(error, NotFoundError):
            raise
        raise JesperError(f"the read failed locally: {error}") from error


@contextlib.contextmanager
def require_snapshot_data(snapshot: str | None) -> Iterator[None]:
    """A snapshot's purged value is not a missing file, for which zarr would return fill values."""
    try:
        yield
    except NotFoundError as error:
        if snapshot is not None and error.state != "absent":
            raise JesperError(f"cannot read snapshot {snapshot!r}: {error}") from error
        raise


def require_no_version_option(options: Mapping[str, Any]) -> None:
    """`fsspec.open` passes its options to the file system's constructor, and none to `open`."""
    if options.get("version") is not None:
        raise InvalidArgumentError("version is not a storage option; pass it to the file system's open or cat")


def warn_if_stale(info: Object | ReadInfo) -> None:
    """fsspec has no other label for a result."""
    if info.is_stale:
        message = f"version {info.version} of {info.address!r} may be stale: only one replica confirmed it"
        warnings.warn(message, RuntimeWarning, stacklevel=2)
