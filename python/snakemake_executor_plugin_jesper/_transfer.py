"""Moves files between Snakemake's working directory and the pool. Each content is uploaded at most once."""

import hashlib
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import jesper

MAX_CONCURRENT_TRANSFERS = 16


class FileTransfer:
    def __init__(self, client: jesper.Client, prefix: str) -> None:
        self._client = client
        self._prefix = prefix
        self._addresses: dict[str, str] = {}
        """The record that holds each SHA-256 digest's content."""

    def upload_inputs(self, paths: Iterable[Path]) -> dict[str, str]:
        """Returns the address of each file in `paths`, and of each file in a directory of `paths`."""
        files = sorted({file for path in paths for file in list_files(path)})
        with ThreadPoolExecutor(MAX_CONCURRENT_TRANSFERS) as threads:
            return dict(zip(map(str, files), threads.map(self._upload_file, files), strict=True))

    def download_outputs(self, files: dict[str, str], declared_paths: list[Path]) -> None:
        """Writes `files`, a mapping from paths to addresses. Another lab has chosen those paths, so they are checked."""
        for name in files:
            if not any(Path(name).is_relative_to(path) for path in declared_paths):
                raise ValueError(f"the task returned the file {name!r}, which is not an output of its rule")
        with ThreadPoolExecutor(MAX_CONCURRENT_TRANSFERS) as threads:
            list(threads.map(self._download_file, map(Path, files), files.values()))

    def _upload_file(self, path: Path) -> str:
        digest = hash_file(path)
        if digest not in self._addresses:
            address = f"{self._prefix}inputs/{digest}"
            try:
                self._client.stat(address)
            except jesper.NotFoundError:
                self._upload_content(path, digest, address)
            self._addresses[digest] = address
        return self._addresses[digest]

    def _upload_content(self, path: Path, digest: str, address: str) -> None:
        hasher = hashlib.sha256()
        # An exception discards the write, so a key never gets other contents than its name states.
        with open(path, "rb") as file, self._client.open_writer(address) as writer:
            while piece := file.read(1 << 20):
                hasher.update(piece)
                writer.write(piece)
            if hasher.hexdigest() != digest:
                raise OSError(f"{path} changed during its upload")

    def _download_file(self, path: Path, address: str) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._client.get_file(address, path)
        self._addresses.setdefault(hash_file(path), address)


def list_files(path: Path) -> list[Path]:
    return [file for child in path.iterdir() for file in list_files(child)] if path.is_dir() else [path]


def hash_file(path: Path) -> str:
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
