"""The calls that write and delete values."""

import contextlib
import os
from typing import Any

from fsspec.asyn import _run_coros_in_chunks, sync

from jesper._event_loop import run_operation
from jesper._native import Writer
from jesper._types import BytesLike, FilePath
from jesper.errors import ConflictError, InvalidArgumentError, NotFoundError, PermissionDeniedError
from jesper.filesystem._files import convert_conflict, create_exists_error, register_closing_codecs
from jesper.filesystem._local_sources import escape_local_path, pair_local_source, pair_local_sources
from jesper.filesystem._paths import PathParts, Paths
from jesper.filesystem._patterns import PatternCalls, select_path_syntax
from jesper.filesystem._transaction import KeyChange, group_changes, require_no_aborted_transaction


class WriteCalls(PatternCalls):
    def rm(self, path: Paths, recursive: bool = False, maxdepth: int | None = None, **options: Any) -> None:
        with select_path_syntax():
            sync(self.loop, self._rm, path, recursive, maxdepth, **options)

    async def _pipe(self, path: Any, *arguments: Any, **options: Any) -> Any:
        with group_changes():
            return await super()._pipe(path, *arguments, **options)

    async def _put(self, lpath: Paths, rpath: Paths, recursive: bool = False, *arguments: Any, **options: Any) -> Any:
        if isinstance(lpath, os.PathLike):
            lpath = os.fspath(lpath)
        maxdepth = arguments[2] if len(arguments) > 2 else options.get("maxdepth")
        if isinstance(lpath, str) and isinstance(rpath, str) and escape_local_path(lpath) != lpath:
            is_directory = rpath.endswith("/") or await self._isdir(rpath)
            lpath, rpath = pair_local_source(lpath, rpath, is_directory, recursive, maxdepth)
        elif isinstance(lpath, list) and not isinstance(rpath, list):
            lpath = list(map(os.fspath, lpath))
            if any(escape_local_path(path) != path for path in lpath):
                lpath, rpath = pair_local_sources(lpath, self._strip_protocol(rpath), recursive, maxdepth)
        with group_changes():
            return await super()._put(lpath, rpath, recursive, *arguments, **options)

    async def _pipe_file(self, path: str, value: BytesLike, mode: str = "overwrite", **options: Any) -> None:
        self._require_own_snapshot(options)
        address, if_absent = self._parse_writable_path(path).address, parse_write_mode(mode)
        if self._intrans:
            writer = self.client._session.open_writer(address, (None, if_absent, None), None)
            await run_operation(writer.write(value))
            await self._commit_change(KeyChange(address, writer.commit, lambda: convert_conflict(path)))
            return
        require_no_aborted_transaction(self._target)
        with convert_conflict(path):
            await self.client.put(address, value, if_absent=if_absent)

    async def _put_file(self, lpath: FilePath, rpath: str, mode: str = "overwrite", **options: Any) -> None:
        self._require_own_snapshot(options)
        if os.path.isdir(lpath):
            return
        address, if_absent = self._parse_writable_path(rpath).address, parse_write_mode(mode)
        if self._intrans:
            write = await run_operation(self.client._session.stage_file(address, lpath, (None, if_absent, None)))
            await self._commit_change(KeyChange(address, write.commit, lambda: convert_conflict(rpath), write))
            return
        require_no_aborted_transaction(self._target)
        with convert_conflict(rpath):
            await self.client.put_file(address, lpath, if_absent=if_absent)

    async def _rm_file(self, path: str, **options: Any) -> None:
        self._require_own_snapshot(options)
        await self._delete_paths([path], recursive=False)

    async def _rm(self, path: Paths, recursive: bool = False, maxdepth: int | None = None, **options: Any) -> None:
        self._require_own_snapshot(options)
        with select_path_syntax():
            await self._require_unopened_matches(path, recursive)
            paths = await self._expand_path(path, recursive, maxdepth)
        await self._delete_paths(paths, recursive)

    async def _mkdir(self, path: str, create_parents: bool = True, shared: bool | None = None, **options: Any) -> None:
        """Creates the namespace of `path` only if `shared` is given, because a visibility never changes."""
        parts = self._parse_writable_path(path)
        if shared is None:
            return
        if parts.owner != self.client.lab:
            raise PermissionDeniedError(f"only lab {parts.owner} can create {path}")
        await self.client.create_namespace(parts.namespace, shared=shared)

    def _open_writer(self, path: str, if_absent: bool, if_version: int | None = None) -> Writer:
        session, address = self.client._session, self._parse_writable_path(path).address
        changes = self._get_changes()
        exists = changes.existence_by_address.get(address)
        if if_absent and exists is not False:
            # The condition of the write decides a race, but only when the file is closed.
            with contextlib.suppress(NotFoundError):
                if exists is None:
                    session.stat(address, None).wait()
                raise create_exists_error(path)
        # `pyarrow.fs.copy_files` ignores the errors of `close`.
        session.require_namespace(address).wait()
        register_closing_codecs()
        changes.opened_addresses.add(address)
        return session.open_writer(address, (if_version, if_absent, None), None)

    async def _commit_change(self, change: KeyChange) -> None:
        """Commits it now, or at the end of the current transaction."""
        # In this order, because another thread marks a transaction as aborted before it ends it.
        transaction = self._find_transaction()
        require_no_aborted_transaction(self._target)
        if transaction is None:
            await change.commit()
        else:
            transaction.add_change(change)

    async def _delete_object(self, address: str, version: int | None = None) -> None:
        """Does nothing if another client has deleted the key, or has replaced `version`."""
        session = self.client._session
        change = KeyChange(
            address,
            lambda: session.delete(address, version, None),
            lambda: contextlib.suppress(ConflictError, NotFoundError),
            is_deletion=True,
        )
        await self._commit_change(change)

    async def _defer_deletions(self, targets: list[PathParts], recursive: bool) -> None:
        changes = self._get_changes()
        if recursive:
            prefixes = tuple(parts.prefix_address for parts in targets)
            changes.require_unopened(lambda address: address.startswith(prefixes))

        async def find_address(parts: PathParts) -> str | None:
            if parts.address in changes.opened_addresses or changes.existence_by_address.get(parts.address):
                return parts.address
            if parts.address not in changes.existence_by_address and await self._find_object(parts):
                return parts.address
            if not recursive:
                raise NotFoundError(f"{parts.address} is absent")
            return parts.prefix_address if parts.key else None

        addresses = await _run_coros_in_chunks(list(map(find_address, targets)), self.batch_size, nofiles=True)
        with group_changes():
            for address in filter(None, addresses):
                await self._delete_object(address)

    async def _delete_paths(self, paths: list[str], recursive: bool) -> None:
        """Saves tombstones, and deletes no namespace."""
        targets = [self._parse_writable_path(path) for path in paths]
        if self._intrans:
            return await self._defer_deletions(targets, recursive)
        require_no_aborted_transaction(self._target)
        results = await self.client.delete_many(parts.address for parts in targets)
        errors = {parts: result for parts, result in zip(targets, results) if isinstance(result, NotFoundError)}
        if recursive:
            # These are directories, whose markers `jesper sync` or the S3 gateway can have written.
            await self.client.delete_many(parts.prefix_address for parts in errors if parts.key)
        elif errors:
            raise next(iter(errors.values()))


def parse_write_mode(mode: str) -> bool:
    """Returns whether the key must be absent."""
    if mode not in ("overwrite", "create"):
        raise InvalidArgumentError(f"mode is {mode!r}; expected 'overwrite' or 'create'")
    return mode == "create"
