"""Finds the standard library's decompressors on the call stack. A program creates them without telling the file."""

import itertools

from jesper._callers import get_package, iterate_frames

DECOMPRESSOR_PACKAGES = {"_compression", "bz2", "compression", "gzip", "lzma", "tarfile", "zipfile"}


def list_decompressor_calls() -> list[tuple[object, str]]:
    """Returns the decompressed streams through which the program makes this call, each with its method's name."""
    callers = itertools.dropwhile(lambda frame: get_package(frame) == "jesper", iterate_frames())
    frames = itertools.takewhile(lambda frame: get_package(frame) in DECOMPRESSOR_PACKAGES, callers)
    calls = [(frame.f_locals.get("self"), frame.f_code.co_name) for frame in frames]
    return [(stream, method_name) for stream, method_name in calls if hasattr(type(stream), "readinto")]
