"""Inspects the call stack for what libraries know but do not pass to a file or a file system."""

import dis
import inspect
import sys
from collections.abc import Iterator
from types import FrameType

# These close a file in the same way after a failure as after a success.
WRAPPER_PACKAGES = {"codecs", "contextlib", "fsspec", "jesper", "pandas", "pyarrow", "zipfile"}


def find_exit_exception() -> BaseException | None:
    """Returns the exception of the innermost `with` block whose context manager makes this call, of any library."""
    if (error := sys.exception()) is None:
        return None
    for frame in iterate_frames():
        # `asyncio.run` resumes the remaining tasks in an `__exit__`, and their `finally` blocks belong to the program.
        if frame.f_globals.get("__name__") == "asyncio.runners" and is_exit_method(frame):
            return None
        if is_exit_method(frame):
            return find_exception_argument(frame)
        if is_leaving_with_block(frame):
            return error
    return None


def find_aborting_exception() -> BaseException | None:
    """Returns the exception because of which a known wrapper closes the file. The wrapper does not suppress it."""
    error = sys.exception()
    if error is None or error.__traceback__ is None:
        return None
    for frame in iterate_frames():
        is_wrapper = get_package(frame) in WRAPPER_PACKAGES
        if frame is error.__traceback__.tb_frame:
            return error if is_wrapper or is_leaving_with_block(frame) else None
        # The native `__exit__` of any subclass of `io.IOBase` calls its `close` after a failure too.
        if not is_wrapper and frame.f_code.co_name != "close":
            return find_exception_argument(frame) if is_forwarding_exit(frame) else None
        if is_exit_method(frame):
            return find_exception_argument(frame)
    return None


def is_exit_method(frame: FrameType) -> bool:
    """fsspec closes the layers of a file with an `ExitStack` of its own, which never sees the exception."""
    is_internal_stack = get_package(frame) == "contextlib" and get_package(frame.f_back) == "fsspec"
    return frame.f_code.co_name in ("__exit__", "__aexit__") and not is_internal_stack


def is_leaving_with_block(frame: FrameType) -> bool:
    return dis.opname[frame.f_code.co_code[frame.f_lasti]] == "WITH_EXCEPT_START"


def is_forwarding_exit(frame: FrameType) -> bool:
    """Returns whether `frame` is an `__exit__` whose current call passes variables to another `__exit__`."""
    if frame.f_code.co_name not in ("__exit__", "__aexit__") or "__exit__" not in frame.f_code.co_names:
        return False
    *instructions, call = (entry for entry in dis.get_instructions(frame.f_code) if entry.offset <= frame.f_lasti)
    if "CALL" not in call.opname or (start := get_source_start(call)) is None:
        return False
    has_variable_argument = False
    for instruction in reversed(instructions):
        # A native callee has no frame. Its expression starts where that of the call does.
        if instruction.opname.startswith("LOAD_") and get_source_start(instruction) == start:
            return instruction.argval == "__exit__" and has_variable_argument
        has_variable_argument |= instruction.opname.startswith(("LOAD_FAST", "LOAD_DEREF"))
    return False


def get_source_start(instruction: dis.Instruction) -> tuple[int | None, int] | None:
    positions = instruction.positions
    return None if positions is None or positions.col_offset is None else (positions.lineno, positions.col_offset)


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
