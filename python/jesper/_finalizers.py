"""Tells the program's `close` from that of a finalizer, which cannot know whether the file is complete."""

import functools
import gc
import sys
import weakref

from jesper._callers import iterate_frames
from jesper._native import is_collecting_cycles, list_destructors, list_stack_functions, record_collection_phase

gc.callbacks.append(record_collection_phase)


def count_running_finalizers() -> int:
    """Counts the calls on this thread's stack that finalize an object, in Python or in native code."""
    destructors = find_destructors(len(sys.modules))
    native_count = sum(function in destructors for function in list_stack_functions())
    python_count = sum(
        frame.f_code.co_name == "__del__" or frame.f_code is weakref.finalize.__call__.__code__
        for frame in iterate_frames()
    )
    # The cycle collector runs finalizers before it calls any destructor.
    return native_count + python_count + is_collecting_cycles()


@functools.lru_cache(maxsize=1)
def find_destructors(module_count: int) -> frozenset[int]:
    """Returns the native destructors of all classes. Only an import, which changes `module_count`, adds one."""
    classes_by_id: dict[int, type] = {}
    pending_classes: list[type] = [object]
    while pending_classes:
        if id(current_class := pending_classes.pop()) not in classes_by_id:
            classes_by_id[id(current_class)] = current_class
            pending_classes += type.__subclasses__(current_class)
    return frozenset(list_destructors(list(classes_by_id.values())))
