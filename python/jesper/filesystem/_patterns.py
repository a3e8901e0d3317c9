"""Expands patterns, but not the names that only look like one."""

import contextlib
import glob
import os
import re
from collections.abc import Iterator
from contextvars import ContextVar
from glob import has_magic
from typing import Any

from fsspec.utils import glob_translate

from jesper._callers import has_literal_caller
from jesper._event_loop import run_operation
from jesper.errors import JesperError, NotFoundError
from jesper.filesystem._base import convert_read_errors
from jesper.filesystem._listings import ListingCalls
from jesper.filesystem._paths import PathParts, Paths

_are_paths_literal = ContextVar("are_paths_literal", default=False)


class PatternCalls(ListingCalls):
    async def _glob(self, path: str, maxdepth: int | None = None, **options: Any) -> Any:
        # This refuses a pattern for a snapshot, which no listing would match.
        self._parse_path(path)
        path = await self._escape_literal_directory(path)
        first_segment = self._strip_protocol(path).partition("/")[0]
        if ":" not in first_segment or not has_magic(first_segment):
            return await super()._glob(path, maxdepth, **options)
        # A listing of the labs yields only the spelling with a slash.
        pattern = path.replace(first_segment, first_segment.replace(":", "/", 1), 1)
        matches = await super()._glob(pattern, maxdepth, **options)
        names = {match: match.replace("/", ":", 1) for match in matches}
        if isinstance(matches, dict):
            return {name: matches[match] | {"name": name} for match, name in names.items()}
        return list(names.values())

    async def _expand_path(
        self, path: Paths, recursive: bool = False, maxdepth: int | None = None, **options: Any
    ) -> list[str]:
        """A name that exists or was deleted, such as `run[1]`, is not a pattern."""
        paths = self._strip_protocol([path] if isinstance(path, str | os.PathLike) else list(path))
        literal_paths = {
            path
            for path in paths
            if _are_paths_literal.get() or (not options.get("assume_literal") and await self._has_literal_magic(path))
        }
        expanded = await self._expand_literal_paths(
            list(literal_paths), recursive, maxdepth, options.get("withdirs", True)
        )
        try:
            other_paths = [path for path in paths if path not in literal_paths]
            expanded += await super()._expand_path(other_paths, recursive, maxdepth, **options)
        except FileNotFoundError as error:
            if not expanded or isinstance(error, JesperError):
                raise
        return sorted(set(expanded))

    async def _expand_literal_paths(
        self, paths: list[str], recursive: bool, maxdepth: int | None, withdirs: bool = True
    ) -> list[str]:
        if recursive:
            paths = [name for path in paths for name in await self._find(path, maxdepth, withdirs)]
        return sorted(set(self._strip_protocol(list(paths))))

    async def _has_literal_magic(self, path: str) -> bool:
        """Returns whether the key has pattern characters, and has ever existed up to the last segment with one."""
        parts = self._parse_path(path)
        key = parts.key
        while key and not has_magic(key.rpartition("/")[2]):
            key = key.rpartition("/")[0]
        if not key or has_magic(parts.owner + parts.namespace):
            return False
        parts = parts._replace(key=key)
        opened_addresses = self._get_changes(parts).opened_addresses.copy()
        if any(f"{address}/".startswith(parts.prefix_address) for address in opened_addresses):
            return True
        # A tombstone stays for ever, and so must not disable a pattern such as `*`.
        return await self._has_entry(parts) or ("*" not in key and await self._is_deleted_name(parts))

    async def _escape_literal_directory(self, pattern: str) -> str:
        """Escapes the longest directory of `pattern`, or all of it, that has pattern characters and is a name."""
        name = path = self._strip_protocol(pattern)
        while has_magic(name):
            if "*" not in name and await self._has_literal_magic(name):
                return f"{glob.escape(name)}{path[len(name) :]}{'/' if pattern.endswith('/') else ''}"
            name = name.rpartition("/")[0]
        return pattern

    async def _is_deleted_name(self, parts: PathParts) -> bool:
        """Returns whether the absent path `parts` has been a file or a directory."""
        if parts.snapshot is not None:
            return False
        changes = self._get_changes()
        if parts.address in changes.existence_by_address or changes.list_changes(parts.prefix_address):
            return True
        with convert_read_errors(None):
            try:
                await self.client.stat(parts.address)
            except NotFoundError as error:
                if error.state not in ("deleted", "purged"):
                    return await run_operation(self.client._session.has_prefix_history(parts.prefix_address))
        return True

    async def _pair_literal_source(self, source: str, destination: str, is_directory: bool) -> tuple[Paths, Paths]:
        """fsspec would derive the destinations as it does for the matches of a pattern."""
        if (is_directory or destination.endswith("/")) and not source.endswith("/"):
            destination = f"{destination.rstrip('/')}/{source.rpartition('/')[2]}"
        return ([source], [destination]) if await self._isfile(source) else (source, destination)

    async def _require_unopened_matches(self, paths: Paths, recursive: bool) -> None:
        """The listing for a pattern or a directory lacks the files that `open` has written in a transaction."""
        changes = self._get_changes()
        if not changes.opened_addresses:
            return
        paths = self._strip_protocol([paths] if isinstance(paths, str | os.PathLike) else list(paths))
        paths = [path for path in paths if self._parse_path(path).snapshot is None]
        if recursive:
            prefixes = tuple(self._parse_path(path).prefix_address for path in paths)
            changes.require_unopened(lambda address: address.startswith(prefixes))
        if _are_paths_literal.get():
            return
        expressions = []
        for path in paths:
            if has_magic(path) and not await self._has_literal_magic(path):
                parts = self._parse_path(await self._escape_literal_directory(path))
                pattern = f"{parts.owner}/{parts.namespace}/{parts.key}".rstrip("/")
                expressions += [glob_translate(pattern + suffix) for suffix in (["", "/**"] if recursive else [""])]
        changes.require_unopened(
            lambda address: any(re.match(expression, address.replace(":", "/", 1)) for expression in expressions)
        )


@contextlib.contextmanager
def select_path_syntax() -> Iterator[None]:
    """The keys of zarr and of mappers are no patterns, even while they do not exist."""
    token = _are_paths_literal.set(_are_paths_literal.get() or has_literal_caller())
    try:
        yield
    finally:
        _are_paths_literal.reset(token)
