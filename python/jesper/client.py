"""The blocking client."""

import builtins
from collections.abc import Iterable, Iterator
from datetime import datetime
from typing import Literal, Unpack, overload

from jesper._iterators import StreamIterator, ValueIterator
from jesper._native import Object, ObjectInfo, ReadInfo, Saved
from jesper._session import BaseClient, check_batch
from jesper._types import BytesLike, FilePath, Readable
from jesper.errors import JesperError, NotFoundError
from jesper.files import ObjectReader, ObjectWriter, iterate_pieces
from jesper.jobs import Job, JobOptions, build_arguments, report_submission
from jesper.results import Directory, Export, JobStatus, Namespace, Restoration, SnapshotInfo
from jesper.watch import Watch


class Client(BaseClient):
    """A verifying client of a pool. An address is `OWNER:NAMESPACE/KEY`, or for a read also
    `OWNER:NAMESPACE@SNAPSHOT/KEY`.

    Threads can share it, and it works after a fork or pickling. Calls release the GIL, and Ctrl-C cancels them.
    A cancelled write may still take effect.
    """

    def put(
        self,
        address: str,
        value: BytesLike,
        *,
        if_version: int | None = None,
        if_absent: bool = False,
        metadata: dict[str, str] | None = None,
        receipt: FilePath | None = None,
    ) -> Saved:
        """Returns once `value` is saved.

        `if_version` (0 for a key that was never written) or `if_absent` makes it a compare-and-set, which raises
        `ConflictError`. The file `receipt` receives the storage receipts, for `verify_proof`.
        """
        return self._session.put(address, value, (if_version, if_absent, metadata), receipt).wait()

    @overload
    def put_many(
        self,
        items: Iterable[tuple[str, BytesLike]],
        *,
        if_absent: bool = False,
        metadata: dict[str, str] | None = None,
        return_exceptions: Literal[False] = False,
    ) -> builtins.list[Saved]: ...

    @overload
    def put_many(
        self,
        items: Iterable[tuple[str, BytesLike]],
        *,
        if_absent: bool = False,
        metadata: dict[str, str] | None = None,
        return_exceptions: bool,
    ) -> builtins.list[Saved | JesperError]: ...

    def put_many(
        self,
        items: Iterable[tuple[str, BytesLike]],
        *,
        if_absent: bool = False,
        metadata: dict[str, str] | None = None,
        return_exceptions: bool = False,
    ) -> object:
        """Saves `(address, value)` pairs concurrently, and those of one address in order. It is not atomic.

        Returns one result per item, in order. A failure is raised after all items have finished, unless
        `return_exceptions` makes it the item's result.
        """
        return check_batch(self._session.put_many(items, (None, if_absent, metadata)).wait(), return_exceptions)

    def put_file(
        self,
        address: str,
        path: FilePath,
        *,
        if_version: int | None = None,
        if_absent: bool = False,
        metadata: dict[str, str] | None = None,
        receipt: FilePath | None = None,
    ) -> Saved:
        """Saves the file at `path`. If it changes during the upload, raises `OSError` and saves nothing.

        It continues an interrupted upload, and sends only the rest of a file that starts with the current value.
        """
        return self._session.put_file(address, path, (if_version, if_absent, metadata), receipt).wait()

    def put_stream(
        self,
        address: str,
        source: Readable | Iterable[BytesLike],
        *,
        if_version: int | None = None,
        if_absent: bool = False,
        metadata: dict[str, str] | None = None,
        receipt: FilePath | None = None,
    ) -> Saved:
        """As `put`, with the contents of a binary file or the items of an iterable. If that raises, saves nothing."""
        with ObjectWriter(self._session.open_writer(address, (if_version, if_absent, metadata), receipt)) as writer:
            for piece in iterate_pieces(source):
                writer.write(piece)
        assert writer.saved is not None
        return writer.saved

    def delete(self, address: str, *, if_version: int | None = None, receipt: FilePath | None = None) -> Saved:
        """Saves a tombstone. Earlier versions stay readable. Raises `NotFoundError` if the key has no value."""
        return self._session.delete(address, if_version, receipt).wait()

    @overload
    def delete_many(
        self, addresses: Iterable[str], *, return_exceptions: Literal[False] = False
    ) -> builtins.list[Saved | NotFoundError]: ...

    @overload
    def delete_many(
        self, addresses: Iterable[str], *, return_exceptions: bool
    ) -> builtins.list[Saved | JesperError]: ...

    def delete_many(self, addresses: Iterable[str], *, return_exceptions: bool = False) -> object:
        """Deletes concurrently, as in `put_many`. The result for a key without a value is its `NotFoundError`."""
        return check_batch(self._session.delete_many(addresses).wait(), return_exceptions)

    def get(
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
        """Reads the current version, or the one that `version` or `snapshot` selects.

        Raises `NotFoundError` only for a proved absence. `start` and `end` select bytes as in a slice. `allow_stale`
        accepts one replica's proved answer. The file `proof` receives the proof of the value or of its absence.
        """
        return self._session.get(address, (version, snapshot, allow_stale), (start, end), proof).wait()

    @overload
    def get_many(
        self,
        addresses: Iterable[str],
        *,
        snapshot: str | None = None,
        allow_stale: bool = False,
        return_exceptions: Literal[False] = False,
    ) -> builtins.list[Object | NotFoundError]: ...

    @overload
    def get_many(
        self,
        addresses: Iterable[str],
        *,
        snapshot: str | None = None,
        allow_stale: bool = False,
        return_exceptions: bool,
    ) -> builtins.list[Object | JesperError]: ...

    def get_many(
        self,
        addresses: Iterable[str],
        *,
        snapshot: str | None = None,
        allow_stale: bool = False,
        return_exceptions: bool = False,
    ) -> object:
        """Reads concurrently, as in `put_many`. The result for a key without a value is its `NotFoundError`."""
        return check_batch(self._session.get_many(addresses, (None, snapshot, allow_stale)).wait(), return_exceptions)

    def get_file(
        self,
        address: str,
        path: FilePath,
        *,
        version: int | None = None,
        snapshot: str | None = None,
        allow_stale: bool = False,
        proof: FilePath | None = None,
    ) -> ReadInfo:
        """Writes the value to the file at `path`, which changes only once the whole value is verified."""
        return (
            self._session.open_reader(address, (version, snapshot, allow_stale), proof).wait().write_file(path).wait()
        )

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
    ) -> ValueIterator:
        """Iterates over the bytes of one version, in verified pieces of at most 1 MiB."""
        return ValueIterator(self._session.get_stream(address, (version, snapshot, allow_stale), (start, end), proof))

    def open_reader(
        self,
        address: str,
        *,
        version: int | None = None,
        snapshot: str | None = None,
        allow_stale: bool = False,
        proof: FilePath | None = None,
    ) -> ObjectReader:
        """Opens one version as a seekable binary file."""
        return ObjectReader(self._session.open_reader(address, (version, snapshot, allow_stale), proof).wait())

    def open_writer(
        self,
        address: str,
        *,
        if_version: int | None = None,
        if_absent: bool = False,
        metadata: dict[str, str] | None = None,
        receipt: FilePath | None = None,
    ) -> ObjectWriter:
        """Opens a binary file whose contents are saved when it is closed."""
        return ObjectWriter(self._session.open_writer(address, (if_version, if_absent, metadata), receipt))

    def stat(self, address: str, *, snapshot: str | None = None) -> ObjectInfo:
        """Reads the size, version and metadata, without the value."""
        return self._session.stat(address, snapshot).wait()

    def history(
        self, address: str, *, from_version: int = 1, proof: FilePath | None = None
    ) -> builtins.list[ObjectInfo]:
        """Returns every version from `trimmed_before` on, oldest first. Raises `NotFoundError` if there is none."""
        return self._session.history(address, from_version, proof).wait()

    def list(
        self,
        prefix: str,
        *,
        start: str | None = None,
        end: str | None = None,
        limit: int | None = None,
        snapshot: str | None = None,
        proof: FilePath | None = None,
    ) -> Iterator[ObjectInfo]:
        """Iterates over the objects under the address `prefix` with `start <= key < end`, in key order.

        The iterator ends only when a proof shows that it is complete, and then writes the file `proof`.
        """
        return StreamIterator(self._session.list_prefix(prefix, (start, end, limit), snapshot, proof))

    def list_directory(self, prefix: str, *, snapshot: str | None = None) -> Directory:
        """Lists one level under the address `prefix`, and skips the keys that have another `/`."""
        return self._session.list_directory(prefix, snapshot).wait()

    def watch(
        self, prefix: str, *, cursor: FilePath | None = None, from_now: bool = False, once: bool = False
    ) -> Watch:
        """Iterates over the latest version of each key under `prefix` that changes or is deleted, proved complete.

        It resumes from the file `cursor` and updates it. Without that file it starts with all existing keys, unless
        `from_now`. With `once` it ends after the changes that are already saved.
        """
        return Watch(self._session, prefix, cursor, from_now, once)._wait_until_started()

    def restore(
        self,
        address: str,
        *,
        version: int | None = None,
        before: datetime | None = None,
        delete: bool = False,
        dry_run: bool = False,
        trust_dates: bool = False,
    ) -> Restoration:
        """Saves an earlier version as the newest: `version`, the last one `before` a time, or else the previous value.

        `before` needs a time zone. With `delete`, a key that had no value then is deleted. A version too close to
        that time raises `JesperError`, unless `trust_dates` compares the time with each version's `modified`.
        """
        return self._session.restore(address, (version, before, delete, dry_run, trust_dates)).wait()

    def restore_prefix(
        self,
        prefix: str,
        *,
        before: datetime | None = None,
        delete: bool = False,
        dry_run: bool = False,
        trust_dates: bool = False,
    ) -> builtins.list[Restoration]:
        """Restores each key under `prefix`, which ends in `/`. Without `before`, only deleted keys are restored.

        A concurrent write, an ambiguous date or a purged value is raised after the other keys are restored, as in `put_many`.
        """
        batch = self._session.restore_prefix(prefix, (None, before, delete, dry_run, trust_dates)).wait()
        return check_batch(batch, return_exceptions=False)

    def list_labs(self) -> builtins.list[str]:
        """Returns the names of the pool's labs, sorted."""
        return self._session.list_labs().wait()

    def create_namespace(self, name: str, *, shared: bool = False) -> Namespace:
        """Creates a namespace unless it exists. Every lab can read a `shared` one; any other is encrypted."""
        return self._session.create_namespace(name, shared).wait()

    def list_namespaces(self, owner: str | None = None) -> builtins.list[Namespace]:
        """Returns the namespaces of `owner`, or of this client's lab."""
        return self._session.list_namespaces(owner).wait()

    def delete_namespace(self, name: str) -> None:
        """Deletes a namespace. Raises `ConflictError` if it has a live key."""
        self._session.delete_namespace(name).wait()

    def create_snapshot(self, name: str, *, namespace: str | None = None, prefix: str | None = None) -> SnapshotInfo:
        """Records the state of `namespace`, of its directory `prefix`, or of all namespaces. A `name` is never reused."""
        return self._session.create_snapshot(name, namespace, prefix).wait()

    def list_snapshots(self, owner: str | None = None) -> builtins.list[SnapshotInfo]:
        """Returns the snapshots of `owner`, or of this client's lab."""
        return self._session.list_snapshots(owner).wait()

    def delete_snapshot(self, name: str) -> None:
        """Deletes a snapshot, which releases its versions to retention."""
        self._session.delete_snapshot(name).wait()

    def export_snapshot(
        self, name: str, path: FilePath, *, owner: str | None = None, include_keys: bool = False
    ) -> Export:
        """Writes a snapshot with its values and proofs to `path`. `include_keys` makes private values readable."""
        return self._session.export_snapshot(name, path, owner, include_keys).wait()

    def submit_job(self, program: FilePath | None = None, **options: Unpack[JobOptions]) -> Job:
        """Queues `program`, or the shell command `wrap`, as `jesper job submit` does. An equal request gives the same job."""
        return Job(self, *report_submission(self._session.jobs.submit_job(build_arguments(program, options)).wait()))

    def get_job(self, reference: str) -> Job:
        """Finds a job by its name, its id or a prefix of that."""
        return Job(self, self._session.jobs.resolve_job(reference).wait())

    def list_jobs(self) -> builtins.list[JobStatus]:
        """Returns the lab's jobs, oldest first."""
        return self._session.jobs.list_jobs().wait()

    def close(self) -> None:
        """Refuses new calls. The connections close when all running calls, iterators and files have ended."""
        self._close_session()
