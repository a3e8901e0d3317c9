"""The asyncio client."""

import builtins
from collections.abc import AsyncIterable, AsyncIterator, Iterable
from datetime import datetime
from typing import Literal, Self, Unpack, overload

from jesper._event_loop import run_operation
from jesper._iterators import AsyncStreamIterator, AsyncValueIterator
from jesper._native import Object, ObjectInfo, ReadInfo, Saved
from jesper._session import BaseClient, check_batch
from jesper._types import BytesLike, FilePath, Readable
from jesper.errors import JesperError, NotFoundError
from jesper.files import iterate_pieces_async
from jesper.jobs import AsyncJob, JobOptions, build_arguments, report_submission
from jesper.results import Directory, Export, JobStatus, Namespace, Restoration, SnapshotInfo
from jesper.watch import AsyncWatch


class AsyncClient(BaseClient):
    """The calls of `Client` for asyncio, on any event loop. A cancelled write may still take effect."""

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self._close_session()

    async def put(
        self,
        address: str,
        value: BytesLike,
        *,
        if_version: int | None = None,
        if_absent: bool = False,
        metadata: dict[str, str] | None = None,
        receipt: FilePath | None = None,
    ) -> Saved:
        """See `Client.put`."""
        return await run_operation(self._session.put(address, value, (if_version, if_absent, metadata), receipt))

    @overload
    async def put_many(
        self,
        items: Iterable[tuple[str, BytesLike]],
        *,
        if_absent: bool = False,
        metadata: dict[str, str] | None = None,
        return_exceptions: Literal[False] = False,
    ) -> builtins.list[Saved]: ...

    @overload
    async def put_many(
        self,
        items: Iterable[tuple[str, BytesLike]],
        *,
        if_absent: bool = False,
        metadata: dict[str, str] | None = None,
        return_exceptions: bool,
    ) -> builtins.list[Saved | JesperError]: ...

    async def put_many(
        self,
        items: Iterable[tuple[str, BytesLike]],
        *,
        if_absent: bool = False,
        metadata: dict[str, str] | None = None,
        return_exceptions: bool = False,
    ) -> object:
        """See `Client.put_many`."""
        return check_batch(
            await run_operation(self._session.put_many(items, (None, if_absent, metadata))), return_exceptions
        )

    async def put_file(
        self,
        address: str,
        path: FilePath,
        *,
        if_version: int | None = None,
        if_absent: bool = False,
        metadata: dict[str, str] | None = None,
        receipt: FilePath | None = None,
    ) -> Saved:
        """See `Client.put_file`."""
        return await run_operation(self._session.put_file(address, path, (if_version, if_absent, metadata), receipt))

    async def put_stream(
        self,
        address: str,
        source: AsyncIterable[BytesLike] | Readable | Iterable[BytesLike],
        *,
        if_version: int | None = None,
        if_absent: bool = False,
        metadata: dict[str, str] | None = None,
        receipt: FilePath | None = None,
    ) -> Saved:
        """See `Client.put_stream`. A blocking `source` is read on another thread."""
        writer = self._session.open_writer(address, (if_version, if_absent, metadata), receipt)
        async for piece in iterate_pieces_async(source):
            await run_operation(writer.write(piece))
        return await run_operation(writer.commit())

    async def delete(self, address: str, *, if_version: int | None = None, receipt: FilePath | None = None) -> Saved:
        """See `Client.delete`."""
        return await run_operation(self._session.delete(address, if_version, receipt))

    @overload
    async def delete_many(
        self, addresses: Iterable[str], *, return_exceptions: Literal[False] = False
    ) -> builtins.list[Saved | NotFoundError]: ...

    @overload
    async def delete_many(
        self, addresses: Iterable[str], *, return_exceptions: bool
    ) -> builtins.list[Saved | JesperError]: ...

    async def delete_many(self, addresses: Iterable[str], *, return_exceptions: bool = False) -> object:
        """See `Client.delete_many`."""
        return check_batch(await run_operation(self._session.delete_many(addresses)), return_exceptions)

    async def get(
        self,
        address: str,
        *,
        start: int | None = None,
        end: int | None = None,
        version: int | None = None,
        snapshot: str | None = None,
        allow_stale: bool = False,
        proof: FilePath | None = None,
    ) -> Object:
        """See `Client.get`."""
        return await run_operation(self._session.get(address, (version, snapshot, allow_stale), (start, end), proof))

    @overload
    async def get_many(
        self,
        addresses: Iterable[str],
        *,
        snapshot: str | None = None,
        allow_stale: bool = False,
        return_exceptions: Literal[False] = False,
    ) -> builtins.list[Object | NotFoundError]: ...

    @overload
    async def get_many(
        self,
        addresses: Iterable[str],
        *,
        snapshot: str | None = None,
        allow_stale: bool = False,
        return_exceptions: bool,
    ) -> builtins.list[Object | JesperError]: ...

    async def get_many(
        self,
        addresses: Iterable[str],
        *,
        snapshot: str | None = None,
        allow_stale: bool = False,
        return_exceptions: bool = False,
    ) -> object:
        """See `Client.get_many`."""
        return check_batch(
            await run_operation(self._session.get_many(addresses, (None, snapshot, allow_stale))), return_exceptions
        )

    async def get_file(
        self,
        address: str,
        path: FilePath,
        *,
        version: int | None = None,
        snapshot: str | None = None,
        allow_stale: bool = False,
        proof: FilePath | None = None,
    ) -> ReadInfo:
        """See `Client.get_file`."""
        reader = await run_operation(self._session.open_reader(address, (version, snapshot, allow_stale), proof))
        return await run_operation(reader.write_file(path))

    def get_stream(
        self,
        address: str,
        *,
        start: int | None = None,
        end: int | None = None,
        version: int | None = None,
        snapshot: str | None = None,
        allow_stale: bool = False,
        proof: FilePath | None = None,
    ) -> AsyncValueIterator:
        """See `Client.get_stream`."""
        return AsyncValueIterator(
            self._session.get_stream(address, (version, snapshot, allow_stale), (start, end), proof)
        )

    async def stat(self, address: str, *, snapshot: str | None = None) -> ObjectInfo:
        """See `Client.stat`."""
        return await run_operation(self._session.stat(address, snapshot))

    async def history(
        self, address: str, *, from_version: int = 1, proof: FilePath | None = None
    ) -> builtins.list[ObjectInfo]:
        """See `Client.history`."""
        return await run_operation(self._session.history(address, from_version, proof))

    def list(
        self,
        prefix: str,
        *,
        start: str | None = None,
        end: str | None = None,
        limit: int | None = None,
        snapshot: str | None = None,
        proof: FilePath | None = None,
    ) -> AsyncIterator[ObjectInfo]:
        """See `Client.list`."""
        return AsyncStreamIterator(self._session.list_prefix(prefix, (start, end, limit), snapshot, proof))

    async def list_directory(self, prefix: str, *, snapshot: str | None = None) -> Directory:
        """See `Client.list_directory`."""
        return await run_operation(self._session.list_directory(prefix, snapshot))

    def watch(
        self, prefix: str, *, cursor: FilePath | None = None, from_now: bool = False, once: bool = False
    ) -> AsyncWatch:
        """See `Client.watch`. With `from_now`, await the result first: it reports every write that starts later."""
        return AsyncWatch(self._session, prefix, cursor, from_now, once)

    async def restore(
        self,
        address: str,
        *,
        version: int | None = None,
        before: datetime | None = None,
        delete: bool = False,
        dry_run: bool = False,
        trust_dates: bool = False,
    ) -> Restoration:
        """See `Client.restore`."""
        return await run_operation(self._session.restore(address, (version, before, delete, dry_run, trust_dates)))

    async def restore_prefix(
        self,
        prefix: str,
        *,
        before: datetime | None = None,
        delete: bool = False,
        dry_run: bool = False,
        trust_dates: bool = False,
    ) -> builtins.list[Restoration]:
        """See `Client.restore_prefix`."""
        batch = await run_operation(self._session.restore_prefix(prefix, (None, before, delete, dry_run, trust_dates)))
        return check_batch(batch, return_exceptions=False)

    async def list_labs(self) -> builtins.list[str]:
        """See `Client.list_labs`."""
        return await run_operation(self._session.list_labs())

    async def create_namespace(self, name: str, *, shared: bool = False) -> Namespace:
        """See `Client.create_namespace`."""
        return await run_operation(self._session.create_namespace(name, shared))

    async def list_namespaces(self, owner: str | None = None) -> builtins.list[Namespace]:
        """See `Client.list_namespaces`."""
        return await run_operation(self._session.list_namespaces(owner))

    async def delete_namespace(self, name: str) -> None:
        """See `Client.delete_namespace`."""
        await run_operation(self._session.delete_namespace(name))

    async def create_snapshot(
        self, name: str, *, namespace: str | None = None, prefix: str | None = None
    ) -> SnapshotInfo:
        """See `Client.create_snapshot`."""
        return await run_operation(self._session.create_snapshot(name, namespace, prefix))

    async def list_snapshots(self, owner: str | None = None) -> builtins.list[SnapshotInfo]:
        """See `Client.list_snapshots`."""
        return await run_operation(self._session.list_snapshots(owner))

    async def delete_snapshot(self, name: str) -> None:
        """See `Client.delete_snapshot`."""
        await run_operation(self._session.delete_snapshot(name))

    async def export_snapshot(
        self, name: str, path: FilePath, *, owner: str | None = None, include_keys: bool = False
    ) -> Export:
        """See `Client.export_snapshot`."""
        return await run_operation(self._session.export_snapshot(name, path, owner, include_keys))

    async def submit_job(self, program: FilePath | None = None, **options: Unpack[JobOptions]) -> AsyncJob:
        """See `Client.submit_job`."""
        submission = await run_operation(self._session.jobs.submit_job(build_arguments(program, options)))
        return AsyncJob(self, *report_submission(submission))

    async def get_job(self, reference: str) -> AsyncJob:
        """See `Client.get_job`."""
        return AsyncJob(self, await run_operation(self._session.jobs.resolve_job(reference)))

    async def list_jobs(self) -> builtins.list[JobStatus]:
        """See `Client.list_jobs`."""
        return await run_operation(self._session.jobs.list_jobs())

    async def close(self) -> None:
        """Refuses new calls. The connections close when all running calls, iterators and files have ended."""
        self._close_session()
