"""The fsspec file system `jesper://OWNER:NAMESPACE/KEY`, for pandas, pyarrow, zarr and other libraries.

`OWNER/NAMESPACE/KEY` is the same path, for libraries that parse the text after a colon as a port.
A directory below a namespace exists exactly while it contains a key.
"""

import asyncio
import contextlib
import errno
import os
from collections.abc import Iterator
from datetime import datetime
from typing import Any, NamedTuple

from fsspec.asyn import AsyncFileSystem, get_loop, reset_lock

from jesper._native import ObjectInfo, Writer
from jesper._types import BytesLike, FilePath
from jesper.async_client import AsyncClient
from jesper.errors import ConflictError, InvalidArgumentError, JesperError, NotFoundError, PermissionDeniedError
from jesper.files import ObjectReader, ObjectWriter

Entry = dict[str, Any]

# In fsspec 2025.3, a child would wait for ever for the I/O thread of its parent.
os.register_at_fork(after_in_child=reset_lock)


class PathParts(NamedTuple):
    owner: str
    namespace: str
    key: str

    @property
    def address(self) -> str:
        return f"{self.owner}:{self.namespace}/{self.key}"

    @property
    def key_prefix(self) -> str:
        return self.key and self.key + "/"

    @property
    def prefix_address(self) -> str:
        return f"{self.owner}:{self.namespace}/{self.key_prefix}"


class JesperFileSystem(AsyncFileSystem):  # type: ignore[misc]  # fsspec has no type annotations.
    """Caches no listing and no value. A refusal is never an `OSError`, so no caller takes it for a missing file."""

    protocol = "jesper"
    root_marker = ""

    def __init__(
        self, config: FilePath | None = None, timeout: float | None = None, snapshot: str | None = None, **options: Any
    ) -> None:
        """`config` and `timeout` are those of `Client`. With `snapshot`, it is a read-only view of that snapshot."""
        super().__init__(**options)
        self._config = config
        self._timeout = timeout
        self._snapshot = snapshot
        self._clients: dict[FilePath | None, AsyncClient] = {}

    @property
    def client(self) -> AsyncClient:
        # fsspec caches instances by their arguments, which do not include the environment.
        config = os.environ.get("JESPER_CONFIG") if self._config is None else self._config
        return self._clients.get(config) or self._clients.setdefault(config, AsyncClient(config, timeout=self._timeout))

    @property
    def loop(self) -> asyncio.AbstractEventLoop | None:
        """Unlike that of the base class, it is usable after a fork."""
        loop: asyncio.AbstractEventLoop | None = self._loop if self._pid == os.getpid() else get_loop()
        return loop

    def modified(self, path: str) -> datetime:
        return self.client._session.stat(self._parse_path(path).address, self._snapshot).wait().modified

    async def _info(self, path: str, **options: Any) -> Entry:
        path, parts = self._strip_protocol(path), self._parse_path(path)
        if info := await self._find_object(parts):
            return describe_file(path, info)
        if await self._is_directory(parts):
            return describe_directory(path)
        raise NotFoundError(f"{path} is absent")

    async def _isfile(self, path: str) -> bool:
        return await self._find_object(self._parse_path(path)) is not None

    async def _ls(self, path: str, detail: bool = True, prefix: str = "", **options: Any) -> list[Entry] | list[str]:
        path, parts = self._strip_protocol(path), self._parse_path(path)
        if parts.namespace:
            with self._require_snapshot_data():
                directory = await self.client.list_directory(parts.prefix_address + prefix, snapshot=self._snapshot)
            offset = len(parts.key_prefix)
            # An empty name is a directory marker or a doubled `/`, and would denote `path` itself.
            entries = [
                describe_file(f"{path}/{name}", info) for info in directory.objects if (name := info.key[offset:])
            ]
            entries += [describe_directory(f"{path}/{name}") for key in directory.prefixes if (name := key[offset:-1])]
        else:
            entries = [describe_directory(f"{path}/{name}".lstrip("/")) for name in await self._list_names(parts.owner)]
        if not entries and not prefix and (entry := await self._info(path))["type"] == "file":
            entries = [entry]
        entries.sort(key=lambda entry: entry["name"])
        return entries if detail else [entry["name"] for entry in entries]

    async def _find(
        self,
        path: str,
        maxdepth: int | None = None,
        withdirs: bool = False,
        detail: bool = False,
        prefix: str = "",
        **options: Any,
    ) -> Any:
        """`glob` passes the `prefix` that the names under `path` must have."""
        path, parts = self._strip_protocol(path), self._parse_path(path)
        if maxdepth is not None or not parts.namespace:
            options["prefix"] = prefix if maxdepth == 1 else ""
            return await super()._find(path, maxdepth, withdirs, detail=detail, **options)
        entries: dict[str, Entry] = {}
        offset = len(parts.key_prefix)
        with self._require_snapshot_data():
            async for info in self.client.list(parts.prefix_address + prefix, snapshot=self._snapshot):
                name = f"{path}/{info.key[offset:]}"
                if not name.endswith("/"):
                    entries[name] = describe_file(name, info) if detail else {}
                while withdirs and name != path and (name := name.rpartition("/")[0]) not in entries:
                    entries[name] = describe_directory(name)
        if own_info := await self._find_object(parts):
            entries[path] = describe_file(path, own_info)
        return dict(sorted(entries.items())) if detail else sorted(entries)

    async def _cat_file(
        self, path: str, start: int | None = None, end: int | None = None, version: int | None = None, **options: Any
    ) -> bytes:
        address = self._parse_path(path).address
        with self._require_snapshot_data():
            return (
                await self.client.get(address, start=start, end=end, version=version, snapshot=self._snapshot)
            ).value

    async def _get_file(self, rpath: str, lpath: FilePath, **options: Any) -> None:
        parts = self._parse_path(rpath)
        try:
            with self._require_snapshot_data():
                await self.client.get_file(parts.address, lpath, snapshot=self._snapshot)
        except NotFoundError:
            if not await self._is_directory(parts):
                raise
            os.makedirs(lpath, exist_ok=True)

    async def _pipe_file(self, path: str, value: BytesLike, mode: str = "overwrite", **options: Any) -> None:
        with convert_conflict(path):
            await self.client.put(self._parse_writable_path(path).address, value, if_absent=mode == "create")

    async def _put_file(self, lpath: FilePath, rpath: str, mode: str = "overwrite", **options: Any) -> None:
        if not os.path.isdir(lpath):
            with convert_conflict(rpath):
                await self.client.put_file(self._parse_writable_path(rpath).address, lpath, if_absent=mode == "create")

    async def _cp_file(self, path1: str, path2: str, **options: Any) -> None:
        destination = self._parse_writable_path(path2).address
        if info := await self._find_object(self._parse_path(path1)):
            pieces = self.client.get_stream(info.address, version=info.version)
            await self.client.put_stream(destination, pieces, metadata=info.metadata)
        elif not await self._is_directory(self._parse_path(path1)):
            raise NotFoundError(f"{path1} is absent")

    async def _rm_file(self, path: str, **options: Any) -> None:
        await self.client.delete(self._parse_writable_path(path).address)

    async def _rm(
        self, path: str | list[str], recursive: bool = False, maxdepth: int | None = None, **options: Any
    ) -> None:
        """Saves tombstones, and deletes no namespace."""
        paths = await self._expand_path(path, recursive=recursive, maxdepth=maxdepth)
        targets = [self._parse_writable_path(path) for path in paths]
        results = await self.client.delete_many(parts.address for parts in targets)
        errors = {parts: result for parts, result in zip(targets, results) if isinstance(result, NotFoundError)}
        if recursive:
            # These are directories, whose markers `jesper sync` or the S3 gateway can have written.
            await self.client.delete_many(parts.prefix_address for parts in errors if parts.key)
        elif errors:
            raise next(iter(errors.values()))

    async def _mkdir(self, path: str, create_parents: bool = True, shared: bool | None = None, **options: Any) -> None:
        """Creates the namespace of `path` only if `shared` is given, because a visibility never changes."""
        parts = self._parse_writable_path(path)
        if shared is None:
            return
        if parts.owner != self.client.lab:
            raise PermissionDeniedError(f"only lab {parts.owner} can create {path}")
        await self.client.create_namespace(parts.namespace, shared=shared)

    def _open(
        self, path: str, mode: str = "rb", autocommit: bool = True, version: int | None = None, **options: Any
    ) -> ObjectReader | ObjectWriter:
        session = self.client._session
        if mode == "rb":
            with self._require_snapshot_data():
                selection = (version, self._snapshot, False)
                return ObjectReader(session.open_reader(self._parse_path(path).address, selection, None).wait())
        if mode not in ("wb", "xb"):
            raise InvalidArgumentError(f"mode is {mode!r}; expected 'rb', 'wb' or 'xb'")
        if mode == "xb":
            # The condition of the write decides a race, but only when the file is closed.
            with contextlib.suppress(NotFoundError):
                session.stat(self._parse_path(path).address, None).wait()
                raise create_exists_error(path)
        writer = session.open_writer(self._parse_writable_path(path).address, (None, mode == "xb", None), None)
        return TransactionalWriter(writer, path, autocommit)

    async def _find_object(self, parts: PathParts) -> ObjectInfo | None:
        with contextlib.suppress(NotFoundError), self._require_snapshot_data():
            return await self.client.stat(parts.address, snapshot=self._snapshot) if parts.key else None
        return None

    async def _is_directory(self, parts: PathParts) -> bool:
        if not parts.namespace:
            return not parts.owner or parts.owner in await self.client.list_labs()
        with self._require_snapshot_data():
            if await anext(self.client.list(parts.prefix_address, limit=1, snapshot=self._snapshot), None):
                return True
        return not parts.key and parts.namespace in await self._list_names(parts.owner)

    async def _list_names(self, owner: str) -> list[str]:
        """Returns the namespaces of `owner`, or the labs if it is empty."""
        if not owner:
            return await self.client.list_labs()
        return [namespace.name for namespace in await self.client.list_namespaces(owner)]

    def _parse_path(self, path: str) -> PathParts:
        first_segment, _, remainder = self._strip_protocol(path).lstrip("/").partition("/")
        owner, _, namespace = first_segment.partition(":")
        if not namespace:
            namespace, _, remainder = remainder.partition("/")
        return PathParts(owner, namespace, remainder)

    def _parse_writable_path(self, path: str) -> PathParts:
        if self._snapshot is not None:
            raise PermissionDeniedError(f"cannot write {path}: snapshot {self._snapshot!r} is read-only")
        return self._parse_path(path)

    @contextlib.contextmanager
    def _require_snapshot_data(self) -> Iterator[None]:
        """A snapshot's purged value is not a missing file, for which zarr would return fill values."""
        try:
            yield
        except NotFoundError as error:
            if self._snapshot is not None and error.state != "absent":
                raise JesperError(f"cannot read snapshot {self._snapshot!r}: {error}") from error
            raise


class TransactionalWriter(ObjectWriter):
    """Without `autocommit`, the value is saved when the fsspec transaction ends. Each file is saved separately."""

    def __init__(self, writer: Writer, path: str, autocommit: bool) -> None:
        super().__init__(writer)
        self.path = path
        self.autocommit = autocommit
        self._closed_writer: Writer | None = None

    def commit(self) -> None:
        self.close()
        writer, self._closed_writer = self._closed_writer, None
        if writer is not None:
            with convert_conflict(self.path):
                super()._finish_upload(writer)

    def _finish_upload(self, writer: Writer) -> None:
        self._closed_writer = writer
        if self.autocommit:
            self.commit()


@contextlib.contextmanager
def convert_conflict(path: str) -> Iterator[None]:
    try:
        yield
    except ConflictError as error:
        raise create_exists_error(path) from error


def create_exists_error(path: str) -> FileExistsError:
    return FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), path)


def describe_file(name: str, info: ObjectInfo) -> Entry:
    return {
        "name": name,
        "type": "file",
        "size": info.size,
        "version": info.version,
        "mtime": info.modified.timestamp(),
    }


def describe_directory(name: str) -> Entry:
    return {"name": name, "type": "directory", "size": 0}
