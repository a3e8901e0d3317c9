"""Moves files between Snakemake's working directory and the pool. Each content is uploaded at most once."""

import hashlib
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import jesper
from snakemake_executor_plugin_jesper._outputs import check_output_path
from snakemake_executor_plugin_jesper._script import METADATA_FILE

MAX_CONCURRENT_TRANSFERS = 16


class FileTransfer:
    def __init__(self, client: jesper.Client, prefix: str) -> None:
        self._client = client
        self._prefix = prefix
        self._addresses: dict[str, str] = {}
        """The record that holds each SHA-256 digest's content."""

    def upload_inputs(self, paths: Iterable[Path]) -> dict[Path, str]:
        """Returns the SHA-256 digest of each file in `paths`."""
        files = sorted(paths)
        with ThreadPoolExecutor(MAX_CONCURRENT_TRANSFERS) as threads:
            return dict(zip(files, threads.map(self._upload_file, files), strict=True))

    def get_address(self, digest: str) -> str:
        return self._addresses[digest]

    def download_outputs(self, job: jesper.Job, declared_paths: list[Path], directory: Path) -> Path:
        """Writes the versions that `job` has saved below `directory`, and returns the directory of its task."""
        files = job.list_results()[0].files
        for name in files.keys() - {METADATA_FILE}:
            check_output_path(name, declared_paths)
        job.download_results(directory)
        task_directory = directory / "0"
        for name, address in files.items():
            self._addresses.setdefault(hash_file(task_directory / name), address)
        return task_directory

    def _upload_file(self, path: Path) -> str:
        digest = hash_file(path)
        if digest not in self._addresses:
            address = f"{self._prefix}inputs/{digest}"
            try:
                self._client.stat(address)
            except jesper.NotFoundError:
                self._upload_content(path, digest, address)
            self._addresses[digest] = address
        return digest

    def _upload_content(self, path: Path, digest: str, address: str) -> None:
        hasher = hashlib.sha256()
        # An exception discards the write, so a key never gets other contents than its name states.
        with open(path, "rb") as file, self._client.open_writer(address) as writer:
            while piece := file.read(1 << 20):
                hasher.update(piece)
                writer.write(piece)
            if hasher.hexdigest() != digest:
                raise OSError(f"{path} changed during its upload")


def hash_file(path: Path) -> str:
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
