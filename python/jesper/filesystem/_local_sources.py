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


def pair_local_sources(
    sources: list[str], destination: str, recursive: bool, maxdepth: int | None
) -> tuple[list[str], list[str]]:
    """As `pair_local_source`, for a list. fsspec would count an escaped name as one level of `maxdepth`."""
    filesystem, paths = LocalFileSystem(), set()
    for source in map(make_path_posix, sources):
        matches, depth = [source], maxdepth
        if (pattern := escape_local_path(source)) != glob.escape(source):
            matches, depth = filesystem.glob(pattern, maxdepth=maxdepth), maxdepth and maxdepth - 1
        paths.update(matches)
        if recursive and (depth != 0 or maxdepth == 0):
            paths.update(path for match in filter(os.path.isdir, matches) for path in filesystem.find(match, depth))
    if not paths:
        raise FileNotFoundError(sources)
    return sorted(paths), other_paths(sorted(paths), destination, flatten=True)
