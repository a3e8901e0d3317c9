"""Finds the decompressors and other streams that read a file. A program creates them without telling the file."""

import functools
import itertools
import os
import traceback

from jesper._callers import get_package, iterate_frames
from jesper._native import find_library_path, list_stack_functions

DECOMPRESSOR_PACKAGES = {"_compression", "bz2", "compression", "gzip", "lzma", "tarfile", "zipfile"}


def list_decompressor_calls() -> list[tuple[object, str]]:
    """Returns the decompressed streams through which the program makes this call, each with its method's name."""
    callers = itertools.dropwhile(lambda frame: get_package(frame) == "jesper", iterate_frames())
    frames = itertools.takewhile(lambda frame: get_package(frame) in DECOMPRESSOR_PACKAGES, callers)
    calls = [(frame.f_locals.get("self"), frame.f_code.co_name) for frame in frames]
    return [(stream, method_name) for stream, method_name in calls if hasattr(type(stream), "readinto")]


def has_unwound_stream(error: BaseException) -> bool:
    """Returns whether `error` has propagated out of a method of another readable object, of any library."""
    # The first frame is the one that has caught `error`.
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)][1:]
    return any(get_package(frame) != "jesper" and hasattr(type(frame.f_locals.get("self")), "read") for frame in frames)


def is_called_by_extension() -> bool:
    """Returns whether a native library, such as pyarrow, is on this thread's stack. Its streams have no frames."""
    return any(map(is_extension_function, list_stack_functions()))


@functools.cache
def is_extension_function(address: int) -> bool:
    directory, name = os.path.split(find_library_path(address) or "")
    is_runtime = name.startswith(("libpython", "libc.", "libc-", "libpthread", "ld-")) or ".so" not in name
    return not is_runtime and os.path.basename(directory) != "lib-dynload" and directory != os.path.dirname(__file__)
