"""Makes `pyarrow.fs.copy_files` raise the error of a destination's `close`, which pyarrow drops."""

import functools
import importlib.util
import sys
from collections.abc import Callable
from importlib.machinery import ModuleSpec
from typing import Any

from jesper.filesystem._filesystem import JesperFileSystem
from jesper.filesystem._pyarrow_reads import wrap_filesystem_conversion


class RecordingFileSystem:
    """A proxy of `filesystem` that appends each file that it opens to `files`."""

    def __init__(self, filesystem: Any, files: list[Any]) -> None:
        self._filesystem = filesystem
        self._files = files

    def __getattr__(self, name: str) -> Any:
        return getattr(self._filesystem, name)

    def open(self, *arguments: Any, **options: Any) -> Any:
        file = self._filesystem.open(*arguments, **options)
        self._files.append(file)
        return file


class ImportHook:
    """Wraps the functions of `pyarrow.fs` when the program imports it."""

    _is_searching = False

    def find_spec(self, name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        if name != "pyarrow.fs" or self._is_searching:
            return None
        self._is_searching = True
        try:
            spec = importlib.util.find_spec(name)
        finally:
            self._is_searching = False
        if spec is not None:
            loader: Any = spec.loader
            original = loader.exec_module

            def execute_module(module: Any) -> None:
                original(module)
                if module.__name__ == name:
                    wrap_functions(module)

            loader.exec_module = execute_module
        return spec


def register_copy_checks() -> None:
    if "pyarrow.fs" in sys.modules:
        wrap_functions(importlib.import_module("pyarrow.fs"))
    else:
        sys.meta_path.insert(0, ImportHook())


def wrap_functions(module: Any) -> None:
    wrap_copy_functions(module)
    wrap_filesystem_conversion(module)


def wrap_copy_functions(module: Any) -> None:
    """`copy_files` looks these up in each call, so a program can already have imported it by name."""
    for name in ("_copy_files", "_copy_files_selector"):
        if hasattr(module, name):
            setattr(module, name, functools.partial(copy_files, module, getattr(module, name)))


def copy_files(
    module: Any,
    original: Callable[..., None],
    source_fs: Any,
    source: Any,
    destination_fs: Any,
    *arguments: Any,
    **options: Any,
) -> None:
    files: list[Any] = []
    original(source_fs, source, record_opened_files(module, destination_fs, files), *arguments, **options)
    for file in files:
        # This repeats the error of pyarrow's call.
        file.close()


def record_opened_files(module: Any, filesystem: Any, files: list[Any]) -> Any:
    """Returns any pyarrow file system unchanged, unless it writes to a pool."""
    if isinstance(filesystem, module.SubTreeFileSystem):
        base = filesystem.base_fs
        if (recording := record_opened_files(module, base, files)) is not base:
            return module.SubTreeFileSystem(filesystem.base_path, recording)
    elif (
        isinstance(filesystem, module.PyFileSystem)
        and type(filesystem.handler) is module.FSSpecHandler
        and isinstance(filesystem.handler.fs, JesperFileSystem)
    ):
        return module.PyFileSystem(module.FSSpecHandler(RecordingFileSystem(filesystem.handler.fs, files)))
    return filesystem
