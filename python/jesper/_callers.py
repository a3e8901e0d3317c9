"""Inspects the call stack for what libraries know but do not pass to a file or a file system."""

import dis
import inspect
import sys
from collections.abc import Iterator
from types import FrameType

# These close a file in the same way after a failure as after a success.
WRAPPER_PACKAGES = {"codecs", "contextlib", "fsspec", "jesper", "pandas", "pyarrow"}


def find_aborting_exception() -> BaseException | None:
    """Returns the exception because of which a wrapper closes the file, or None if the program itself closes it."""
    error = sys.exception()
    if error is None or error.__traceback__ is None:
        return None
    for frame in iterate_frames():
        is_wrapper = get_package(frame) in WRAPPER_PACKAGES
        if frame is error.__traceback__.tb_frame:
            is_leaving_with_block = dis.opname[frame.f_code.co_code[frame.f_lasti]] == "WITH_EXCEPT_START"
            return error if is_wrapper or is_leaving_with_block else None
        if not is_wrapper:
            break
        # fsspec closes the layers of a file with an `ExitStack` of its own, which never sees the exception.
        is_internal_stack = get_package(frame) == "contextlib" and get_package(frame.f_back) == "fsspec"
        if frame.f_code.co_name == "__exit__" and not is_internal_stack:
            return find_exception_argument(frame)
    return None


def is_releasing_exception() -> bool:
    """Returns whether the caller is at the end of a handler, which releases the frames that its exception aborted."""
    frame = next((frame for frame in iterate_frames() if get_package(frame) != "jesper"), None)
    if frame is None:
        return False
    code = frame.f_code.co_code
    executed, following = (
        [dis.opname[opcode] for opcode in part[::2] if opcode != dis.EXTENDED_ARG]
        for part in (code[: frame.f_lasti + 2][-16:], code[frame.f_lasti + 2 :][:8])
    )
    # `except ... as name` ends with `name = None; del name`.
    is_clearing_name = executed[-3:-1] == ["POP_EXCEPT", "LOAD_CONST"] and "".join(following).startswith("DELETE_")
    return executed[-1:] == ["POP_EXCEPT"] or is_clearing_name


def has_literal_caller() -> bool:
    """Returns whether zarr or an fsspec mapper makes the call. Both pass keys to calls that expand patterns."""
    for frame in iterate_frames():
        if get_package(frame) == "zarr" or frame.f_globals.get("__name__") == "fsspec.mapping":
            return True
        if get_package(frame) not in ("contextlib", "fsspec", "jesper"):
            break
    return False


def has_omitting_mapper() -> bool:
    """Returns whether an fsspec mapper makes the call, and will drop the exceptions in its result."""
    for frame in iterate_frames():
        if frame.f_globals.get("__name__") == "fsspec.mapping":
            return frame.f_locals.get("on_error") == "omit"
        if get_package(frame) not in ("fsspec", "jesper"):
            break
    return False


def find_exception_argument(frame: FrameType) -> BaseException | None:
    names, variadic_name, _, values = inspect.getargvalues(frame)
    arguments = [*map(values.get, names), *values.get(variadic_name or "", ())]
    return next((argument for argument in arguments if isinstance(argument, BaseException)), None)


def iterate_frames() -> Iterator[FrameType]:
    frame: FrameType | None = sys._getframe(1)
    while frame is not None:
        yield frame
        frame = frame.f_back


def get_package(frame: FrameType | None) -> str:
    return "" if frame is None else str(frame.f_globals.get("__name__")).partition(".")[0]
