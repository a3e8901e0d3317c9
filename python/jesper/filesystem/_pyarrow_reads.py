"""Makes all opens of a path by one pyarrow dataset read one version.

A dataset, which `read_table` and `pandas.read_parquet` also create, keeps a file's schema and footer, and opens the
file again for each scan. Each dataset gets its own `FSSpecHandler`, which records the versions that it has opened.
A `ParquetFile` of fastparquet reopens its file in the same way, and records them itself.
"""

import copy
import functools
import sys
from collections.abc import Callable
from typing import Any

from fsspec.spec import AbstractFileSystem

from jesper._callers import get_package, iterate_frames
from jesper.errors import JesperError
from jesper.filesystem._base import BaseFileSystem


def wrap_filesystem_conversion(module: Any) -> None:
    """Each of pyarrow's functions passes its argument `filesystem` through `_ensure_filesystem` of `module`."""
    original = module._ensure_filesystem
    wrapper = functools.partial(convert_filesystem, module, original)
    # `pyarrow.parquet` imports the function by name.
    for importer in [module, sys.modules.get("pyarrow.parquet.core")]:
        if getattr(importer, "_ensure_filesystem", None) is original:
            vars(importer)["_ensure_filesystem"] = wrapper


def convert_filesystem(module: Any, original: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
    return copy_pool_handler(module, original(*arguments, **options))


def copy_pool_handler(module: Any, filesystem: Any) -> Any:
    """Returns any pyarrow file system unchanged, unless it reads from a pool."""
    if isinstance(filesystem, module.SubTreeFileSystem):
        base = filesystem.base_fs
        if (copied_base := copy_pool_handler(module, base)) is not base:
            return module.SubTreeFileSystem(filesystem.base_path, copied_base)
    elif type(filesystem) is module.PyFileSystem and isinstance(filesystem.handler, module.FSSpecHandler):
        target = filesystem.handler.fs
        while isinstance(target, AbstractFileSystem) and not isinstance(target, BaseFileSystem):
            target = getattr(target, "fs", None)
        if isinstance(target, BaseFileSystem):
            handler = copy.copy(filesystem.handler)
            handler._jesper_value_ids = {}
            return module.PyFileSystem(handler)
    return filesystem


def require_dataset_version(address: str, value_id: str) -> None:
    """Raises if a dataset makes this call, and has opened another version of `address` before."""
    for frame in iterate_frames():
        if (module_name := frame.f_globals.get("__name__")) == "pyarrow.fs":
            value_ids = getattr(frame.f_locals.get("self"), "_jesper_value_ids", {})
        elif module_name == "fastparquet.api" and "self" in frame.f_locals:
            value_ids = vars(frame.f_locals["self"]).setdefault("_jesper_value_ids", {})
        else:
            continue
        if value_ids.setdefault(address, value_id) != value_id:
            raise JesperError(
                f"{address!r} has changed since {get_package(frame)} first opened it; "
                "repeat the read with a new dataset, or read a snapshot"
            )
