"""Moves a task's files into the working directory. Another lab has chosen their paths, so they are checked."""

import base64
import binascii
import gzip
import os
import shutil
import zlib
from pathlib import Path

from snakemake_executor_plugin_jesper._refusals import is_inside_working_directory
from snakemake_executor_plugin_jesper._script import LOG_MARKER, METADATA_FILE, WORK_DIRECTORY


def check_output_path(name: str, declared_paths: list[Path]) -> Path:
    if not is_declared(Path(name), declared_paths):
        raise ValueError(f"the task returned the file {name!r}, which is not an output of its rule")
    return Path(name)


def is_declared(path: Path, declared_paths: list[Path]) -> bool:
    return is_inside_working_directory(path) and any(map(path.is_relative_to, declared_paths))


def install_outputs(directory: Path, outputs: list[Path], inputs: list[Path], umask: int) -> None:
    """Replaces `outputs` with the files in `directory`, to which it first applies the task's metadata."""
    metadata_path = directory / METADATA_FILE
    fields = os.fsdecode(metadata_path.read_bytes()).split("\0")[:-1] if metadata_path.exists() else []
    modes, links = {}, {}
    for kind, mode, name, target in zip(*(fields[index::4] for index in range(4)), strict=True):
        path = check_output_path(name, outputs)
        if kind == "l":
            links[path] = convert_link_target(path, target, outputs + inputs)
        elif kind in ("d", "f"):
            modes[path] = int(mode, 8) & 0o777
            if kind == "d":
                (directory / path).mkdir(parents=True, exist_ok=True)
        else:
            raise ValueError(f"the output {path} is not a regular file, a directory or a link")
    # No write may pass through a link that the task has chosen.
    for path in [*links, *outputs]:
        if not links.keys().isdisjoint(path.parents):
            raise ValueError(f"the task returned the file {str(path)!r} inside a link")
    for path in directory.rglob("*"):
        path.chmod((0o777 if path.is_dir() else 0o666) & ~umask)
    if missing_paths := [path for path in modes if not (directory / path).exists()]:
        raise ValueError(f"the task returned a mode for the missing file {str(missing_paths[0])!r}")
    for path, target in links.items():
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        (directory / path).symlink_to(target)
    for path in sorted(set(outputs)):
        if any(parent in outputs for parent in path.parents):
            continue
        if path.is_dir() and not path.is_symlink():
            shutil.rmtree(path)
        else:
            path.unlink(missing_ok=True)
        if os.path.lexists(directory / path):
            path.parent.mkdir(parents=True, exist_ok=True)
            shutil.move(directory / path, path)
    for path, permissions in sorted(modes.items(), reverse=True):
        path.chmod(permissions)


def convert_link_target(path: Path, target: str, declared_paths: list[Path]) -> str:
    """Returns the local target of the link `path`, which must lead to one of the rule's own files."""
    is_absolute = target.startswith(f"{WORK_DIRECTORY}/")
    relative_target = Path(target.removeprefix(f"{WORK_DIRECTORY}/")) if is_absolute else path.parent / target
    normalized_target = Path(os.path.normpath(relative_target))
    local_target = os.path.abspath(normalized_target) if is_absolute else target
    # A `..` after a name could leave a directory that is itself a link.
    parts = Path(target).parts
    has_inner_parent = ".." in parts[parts.count("..") :]
    # The link's own directory can be a local link to another directory.
    is_same_file = os.path.realpath(path.parent / local_target) == os.path.realpath(normalized_target)
    if is_declared(normalized_target, declared_paths) and is_same_file and not has_inner_parent:
        return local_target
    raise ValueError(
        f"the output {path} is a link to {target!r}, which is not an input or output of its rule; "
        "copy that file, or list the rule under `localrules`"
    )


def write_logs(task_log: str, paths: list[Path]) -> None:
    """Writes those of the `log` files `paths` that a successful task has encoded in `task_log`."""
    _, marker, remainder = task_log.rpartition(LOG_MARKER)
    encoded_logs = remainder.partition("\n")[0].split(",")[:-1]
    if not marker or len(encoded_logs) != len(paths):
        raise ValueError(f"the task did not return the log {paths[0]}")
    for path, encoded_log in zip(paths, encoded_logs, strict=True):
        if encoded_log:
            try:
                contents = gzip.decompress(base64.b64decode(encoded_log))
            except (binascii.Error, EOFError, zlib.error) as error:
                raise ValueError(f"the task returned a damaged log {path}: {error}") from error
            path.parent.mkdir(parents=True, exist_ok=True)
            path.unlink(missing_ok=True)
            path.write_bytes(contents)
