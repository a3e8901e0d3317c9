"""Keeps fsspec from expanding an existing local name, such as `run[1]`, as a pattern."""

import glob
import os

from fsspec.implementations.local import LocalFileSystem, make_path_posix
from fsspec.utils import other_paths


def escape_local_path(path: str) -> str:
    """Escapes the pattern characters in the longest prefix of `path` that exists, including the working directory."""
    prefix = absolute_path = str(make_path_posix(path))
    while glob.has_magic(prefix):
        if os.path.lexists(prefix):
            return glob.escape(prefix) + absolute_path[len(prefix) :]
        prefix = os.path.dirname(prefix)
    return path


def pair_local_source(
    source: str, destination: str, is_directory: bool, recursive: bool, maxdepth: int | None
) -> tuple[str, str] | tuple[list[str], list[str]]:
    """Returns the paths for fsspec's `put`, which would derive a name's destinations as it does a pattern's."""
    path = make_path_posix(source)
    if not os.path.lexists(path):
        return escape_local_path(source), destination
    paths = [path]
    if os.path.isdir(path):
        if not recursive:
            return [], []
        paths = sorted({path.rstrip("/"), *LocalFileSystem().find(path, maxdepth)})
    return paths, other_paths(paths, destination, exists=is_directory and not path.endswith("/"))
