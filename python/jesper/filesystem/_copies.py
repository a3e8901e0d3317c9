"""The calls that copy and move values within a pool."""

from collections import Counter
from glob import has_magic
from typing import Any

from fsspec.asyn import _run_coros_in_chunks, sync

from jesper._event_loop import run_operation
from jesper.errors import InvalidArgumentError, JesperError, NotFoundError
from jesper.filesystem._base import require_snapshot_data
from jesper.filesystem._paths import Paths
from jesper.filesystem._transaction import KeyChange, group_changes
from jesper.filesystem._writes import WriteCalls


class CopyCalls(WriteCalls):
    def mv(
        self, path1: Paths, path2: Paths, recursive: bool = False, maxdepth: int | None = None, **options: Any
    ) -> None:
        """Deletes exactly the versions that it has copied, so a concurrent write to the source stays there."""
        self._require_own_snapshot(options)
        sync(self.loop, self._mv, path1, path2, recursive, maxdepth)

    async def _copy(self, path1: Paths, path2: Paths, recursive: bool = False, *arguments: Any, **options: Any) -> None:
        self._require_own_snapshot(options)
        if not (isinstance(path1, list) and isinstance(path2, list)):
            await self._require_unopened_matches(path1, recursive)
        maxdepth = arguments[1] if len(arguments) > 1 else options.get("maxdepth")
        if isinstance(path1, str) and isinstance(path2, str):
            is_literal = not has_magic(path1) or await self._has_literal_magic(path1)
            if is_literal and recursive and maxdepth is not None and await self._isdir(path1):
                path1, path2 = await self._pair_directory_files(path1, path2, maxdepth)
            elif is_literal and has_magic(path1):
                path1, path2 = await self._pair_literal_source(path1, path2, await self._isdir(path2))
        with group_changes():
            await super()._copy(path1, path2, recursive, *arguments, **options)

    async def _cp_file(
        self,
        path1: str,
        path2: str,
        version: int | None = None,
        planned_copies: set[tuple[str, str]] | None = None,
        **options: Any,
    ) -> None:
        """A move passes `planned_copies`, which only receives the source's and the destination's address."""
        self._require_own_snapshot(options)
        source = self._parse_path(path1) if planned_copies is None else self._parse_writable_path(path1)
        destination = self._parse_writable_path(path2)
        if version is None:
            changes = self._get_changes(source)
            changes.require_unopened(lambda address: f"{address}/".startswith(source.prefix_address))
        if version is not None or await self._find_object(source):
            addresses = source.address, destination.address
        elif not await self._is_directory(source):
            raise NotFoundError(f"{path1} is absent")
        elif source.key and destination.key and await self._find_object(source._replace(key=source.key_prefix)):
            # A directory marker can have a value and attributes.
            addresses = source.prefix_address, destination.prefix_address
        else:
            return
        if planned_copies is None:
            await self._copy_object(*addresses, version, source.snapshot)
        else:
            planned_copies.add(addresses)

    async def _mv(self, path1: Paths, path2: Paths, recursive: bool = False, maxdepth: int | None = None) -> None:
        if isinstance(path1, list) and not recursive:
            are_directories = await _run_coros_in_chunks(list(map(self._isdir, path1)), self.batch_size, nofiles=True)
            if any(are_directories):
                directory = path1[are_directories.index(True)]
                raise InvalidArgumentError(f"{directory} is a directory; pass recursive=True to move it")
        copies: set[tuple[str, str]] = set()
        options = {"on_error": "raise", "maxdepth": maxdepth, "planned_copies": copies}
        if isinstance(path1, list) and isinstance(path2, list):
            if len(path1) != len(path2):
                raise InvalidArgumentError(f"path1 has {len(path1)} paths, but path2 has {len(path2)}")
            # fsspec expands no directory in a pair of lists.
            for directory, target in zip(path1, path2):
                if recursive and await self._isdir(directory):
                    await self._copy(f"{self._strip_protocol(directory)}/", target, recursive, **options)
        elif not isinstance(path1, list) and not isinstance(path2, list):
            source, destination = self._parse_writable_path(path1), self._parse_writable_path(path2)
            if source == destination:
                return
            if destination.address.startswith(source.prefix_address):
                raise InvalidArgumentError(f"cannot move {path1} into itself, to {path2}")
        await self._copy(path1, path2, recursive, **options)
        if path1 and not copies and not recursive:
            raise InvalidArgumentError(f"{path1} selects no file; pass recursive=True to move a directory")
        await self._move_objects(copies)

    async def _mv_file(self, path1: str, path2: str) -> None:
        await self._mv([path1], [path2])

    async def _copy_object(
        self, source: str, destination: str, version: int | None = None, snapshot: str | None = None
    ) -> int:
        """Returns the version of `source` that it has copied."""
        try:
            operation = self.client._session.stage_copy(source, (version, snapshot, False), destination)
            with require_snapshot_data(snapshot):
                write, copied_version = await run_operation(operation)
            await self._commit_change(KeyChange(destination, write.commit, staged_write=write))
        except NotFoundError as error:
            if error.state == "no_namespace":
                # A recursive copy would take a `FileNotFoundError` for a deleted source, and ignore it.
                raise JesperError(f"cannot copy to {destination}: {error}") from error
            raise
        return copied_version

    async def _move_objects(self, copies: set[tuple[str, str]]) -> None:
        moves = sorted((source, destination) for source, destination in copies if source != destination)
        address_counts = Counter(address for copy in copies for address in set(copy))
        for _, destination in moves:
            if address_counts[destination] > 1:
                raise InvalidArgumentError(f"cannot move to {destination}, which is also another source or destination")

        options = {"batch_size": self.batch_size, "nofiles": True}
        with group_changes():
            versions = await _run_coros_in_chunks([self._copy_object(*move) for move in moves], **options)
        versions_by_source = {source: version for (source, _), version in zip(moves, versions)}
        with group_changes():
            await _run_coros_in_chunks([self._delete_object(*item) for item in versions_by_source.items()], **options)

    async def _pair_directory_files(self, source: str, destination: str, maxdepth: int) -> tuple[Paths, Paths]:
        """fsspec would replace the common prefix of the files, which can be longer than `source`."""
        directory, target = self._strip_protocol([source, destination])
        if not source.endswith("/") and (destination.endswith("/") or await self._isdir(destination)):
            target = f"{target}/{directory.rpartition('/')[2]}"
        paths = await self._find(directory, maxdepth)
        return paths, [target + path.removeprefix(directory) for path in paths]
