"""Lists the entries of the working directory that a task recreates."""

import os
from collections.abc import Iterable
from pathlib import Path

from snakemake_executor_plugin_jesper._refusals import is_inside_working_directory


class InputTree:
    """A relative link within the working directory stays a link. Any other link in a declared path is followed."""

    def __init__(self, declared_paths: Iterable[Path]) -> None:
        self.files: dict[Path, os.stat_result] = {}
        self.directories: dict[Path, os.stat_result] = {}
        self.links: dict[Path, str] = {}
        # A parent precedes its children, so a declared link inside a declared directory is checked as its entry.
        for path in sorted(declared_paths):
            path.stat()
            self._add_path(path)

    def _add_path(self, path: Path) -> None:
        for prefix in [*reversed(path.parents), path]:
            if (target := resolve_internal_link(prefix)) is not None:
                self.links[prefix] = os.readlink(prefix)
                if path.exists():
                    self._add_path(target / path.relative_to(prefix))
                return
        if path.is_file():
            self.files[path] = path.stat()
        elif not path.is_dir():
            raise ValueError(f"the input {path} is not a regular file or a directory")
        elif path not in self.directories:
            self.directories[path] = path.stat()
            for child in path.iterdir():
                if child.is_symlink() and resolve_internal_link(child) is None:
                    raise ValueError(
                        f"the input directory {path} holds the link {child}, which is absolute or leaves the working "
                        "directory; list its files as inputs, or the rule under `localrules`"
                    )
                self._add_path(child)


def resolve_internal_link(path: Path) -> Path | None:
    """Returns the target of `path` if it is a relative link within the working directory."""
    if not path.is_symlink():
        return None
    target = Path(os.path.normpath(path.parent / os.readlink(path)))
    is_internal = is_inside_working_directory(target) and os.path.realpath(target) == os.path.realpath(path)
    return target if is_internal else None
