"""The file system behind `simplecache::jesper://` and `filecache::jesper://`.

fsspec names a local copy after its path, and so returns it after any write, for any pool. Here, each read first asks
the pool for the identifier of the value, and uses only a copy with that name.
"""

import asyncio
import contextlib
import hashlib
import io
import os
import shutil
import time
import uuid
from pathlib import Path
from typing import Any

from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.spec import make_instance

from jesper._native import Reader
from jesper.errors import InvalidArgumentError, NotFoundError
from jesper.files import ObjectReader
from jesper.filesystem._base import BaseFileSystem, convert_read_errors
from jesper.filesystem._filesystem import JesperFileSystem
from jesper.filesystem._local_writer import LocalWriter
from jesper.filesystem._paths import PathParts
from jesper.filesystem._range_reads import get_range_versions

WRITABLE_MODES = {"wb", "xb", "ab", "w+b", "x+b", "a+b", "r+b", "wb+", "xb+", "ab+", "rb+"}
# It distinguishes these directories from the other entries of `cache_storage`.
DIRECTORY_PREFIX = "jesper-"


class LocalCopy(io.BufferedReader):
    """A file in `cache_storage`. `tar://` infers the compression from the path `original`."""

    original: str

    @property
    def value_id(self) -> str:
        return Path(self.name).parent.name


class CachedFileSystem(JesperFileSystem):
    """A copy is the file `CACHE_STORAGE/jesper-PATH_HASH/VALUE_ID/NAME`, and never changes."""

    protocol: str | tuple[str, ...] = ("jesper", "simplecache", "filecache")
    local_file = True

    @classmethod
    def convert_instance(cls, cache: Any) -> None:
        """Turns the new fsspec `cache`, whose target is a Jesper file system, into an instance of this class."""
        original_class, state = type(cache), get_instance_attributes(cache).copy()
        get_instance_attributes(cache).clear()
        cache.__class__ = cls
        cache._initialize_state(original_class, state)

    def __reduce__(self) -> tuple[Any, ...]:
        """`target_options` can have a relative `config`, which the target has resolved."""
        options = {name: value for name, value in self.storage_options.items() if not name.startswith("target_")}
        return make_instance, (self._original_class, (), options | {"fs": self.fs})

    def to_dict(self, **options: Any) -> dict[str, Any]:
        class_path = f"{self._original_class.__module__}:{self._original_class.__name__}"
        return {**super().to_dict(**options), "cls": class_path, "protocol": self.protocol}

    def cache_size(self) -> int:
        return sum(path.stat().st_size for path in Path(self.storage[-1]).rglob("*") if path.is_file())

    def clear_cache(self) -> None:
        shutil.rmtree(self.storage[-1])
        self._create_storage()

    def clear_expired_cache(self, expiry_time: float | None = None) -> None:
        """Removes the copies that were downloaded more than `expiry_time` seconds ago."""
        if (expiry_time := self.expiry or None if expiry_time is None else expiry_time) is None:
            raise InvalidArgumentError("pass expiry_time, because this cache has no default")
        for directory in Path(self.storage[-1]).glob(f"{DIRECTORY_PREFIX}*/"):
            with contextlib.suppress(FileNotFoundError):
                if directory.stat().st_mtime < time.time() - expiry_time:
                    shutil.rmtree(directory)

    def pop_from_cache(self, path: str) -> None:
        shutil.rmtree(Path(self.storage[-1], self._name_directory(self._parse_path(path), None)), ignore_errors=True)

    @property
    def _target(self) -> BaseFileSystem:
        return self.fs

    def _initialize_state(self, original_class: type, state: dict[str, Any]) -> None:
        self.fs: BaseFileSystem = state["fs"]._target
        options = state["storage_options"]
        loop_options = {name: options[name] for name in ("asynchronous", "loop", "batch_size") if name in options}
        super().__init__(self.fs._config, self.fs._timeout, self.fs._snapshot, **loop_options)
        self.__dict__.update({name: state[name] for name in ("_fs_token_", "storage_args", "storage_options")})
        self.protocol = original_class.protocol  # type: ignore[attr-defined]  # fsspec has no type annotations.
        self.storage: list[str] = [os.path.abspath(directory) for directory in state["storage"]]
        self.compression: str | None = state["compression"]
        self.expiry: float | None = state["expiry"]
        self._storage_mode: int = state["cache_storage_mode"] or 0o777
        self._mapper = state["_mapper"]
        self._original_class = original_class

    def _open(
        self, path: str, mode: str = "rb", autocommit: bool = True, version: int | None = None, **options: Any
    ) -> Any:
        if mode == "rb":
            return self._open_copy(path, version)
        if mode not in WRITABLE_MODES:
            raise InvalidArgumentError(f"mode is {mode!r}; expected 'r', 'w', 'x' or 'a', with an optional '+'")
        parts, reader, if_version = self._parse_writable_path(path), None, None
        if mode[0] in "ra":
            self._require_no_pending_file(parts)
            try:
                reader = self._open_reader(parts, None)
                if_version = reader.info.version
            except NotFoundError as error:
                if mode[0] == "r":
                    raise
                if_version = error.version
        self._create_storage()
        writer = self._open_writer(path, mode[0] == "x", if_version)
        file = LocalWriter(writer, path, parts.address, mode, autocommit, self.storage[-1], reader)
        if mode[0] == "r" and not autocommit:
            # fsspec queues no file whose mode contains `r`.
            self.transaction.files.append(file)
        return file

    async def _cat_file(
        self, path: str, start: int | None = None, end: int | None = None, version: int | None = None, **options: Any
    ) -> bytes:
        def read_range() -> bytes:
            with self._open_copy(path, version) as file, convert_read_errors(None):
                versions.require_same_version(parts, file.value_id)
                offsets = range(file.seek(0, os.SEEK_END))[start:end]
                file.seek(offsets.start)
                return file.read(len(offsets))

        self._require_own_snapshot(options)
        parts, versions = self._parse_path(path), get_range_versions(start, end)
        with versions.convert_deletion(parts):
            return await asyncio.to_thread(read_range)

    def _open_copy(self, path: str, version: int | None) -> LocalCopy:
        path, parts = self._strip_protocol(path), self._parse_path(path)
        directory, name = self._name_directory(parts, version), os.path.basename(self._mapper(parts.address))
        with convert_read_errors(parts.snapshot):
            if version is None:
                self._require_no_pending_file(parts)
                reader = None
                value_id = self.client._session.read_value_id(self._require_readable(parts), parts.snapshot).wait()
            else:
                reader = self._open_reader(parts, version)
                value_id = reader.value_id
            file = self._find_copy(Path(directory, value_id, name))
            file = file or self._download_copy(reader or self._open_reader(parts, None), directory, name)
        file.original = path
        return file

    def _find_copy(self, relative_path: Path) -> LocalCopy | None:
        for storage in self.storage:
            with contextlib.suppress(FileNotFoundError):
                return LocalCopy(io.FileIO(os.path.join(storage, relative_path)))
        return None

    def _download_copy(self, reader: Reader, directory_name: str, name: str) -> LocalCopy:
        """Opens the download before it becomes visible, so that no other process can remove it first."""
        self._create_storage()
        download_directory = Path(self.storage[-1], f"{DIRECTORY_PREFIX}{uuid.uuid4().hex}.part")
        copy_directory = Path(self.storage[-1], directory_name, reader.value_id)
        download_directory.mkdir()
        try:
            self._write_value(reader, download_path := download_directory / name)
            download_path.chmod(download_path.stat().st_mode & 0o444)
            # `fsspec.open_local` returns the file's `name`.
            file = LocalCopy(
                io.FileIO(str(copy_directory / name), opener=lambda _, flags: os.open(download_path, flags))
            )
            copy_directory.parent.mkdir(exist_ok=True)
            # This fails if another download of the value has finished first.
            with contextlib.suppress(OSError):
                download_directory.rename(copy_directory)
        finally:
            shutil.rmtree(download_directory, ignore_errors=True)
        for other_directory in set(copy_directory.parent.glob("*")) - {copy_directory}:
            shutil.rmtree(other_directory, ignore_errors=True)
        return file

    def _write_value(self, reader: Reader, local_path: Path) -> None:
        if (compression := get_compression(reader.info.key, self.compression)) is None:
            reader.write_file(local_path).wait()
            return
        with compr[compression](ObjectReader(reader), mode="rb") as source, open(local_path, "wb") as destination:
            shutil.copyfileobj(source, destination)
            # A power loss must not leave a truncated copy.
            destination.flush()
            os.fsync(destination.fileno())

    def _name_directory(self, parts: PathParts, version: int | None) -> str:
        selection = (tuple(parts), version, self.compression, self._mapper(parts.address))
        return DIRECTORY_PREFIX + hashlib.sha256(repr(selection).encode()).hexdigest()

    def _create_storage(self) -> None:
        os.makedirs(self.storage[-1], self._storage_mode, exist_ok=True)

    def _require_no_pending_file(self, parts: PathParts) -> None:
        """In a transaction, fsspec's own caches would return the pending file instead of the saved value."""
        self._get_changes(parts).require_unopened(parts.address.__eq__)


def get_instance_attributes(instance: object) -> dict[str, Any]:
    """`vars` of an fsspec cache would pass the lookup to its target."""
    attributes: dict[str, Any] = object.__getattribute__(instance, "__dict__")
    return attributes
