"""Awaits native operations on the running asyncio event loop."""

import asyncio
import os
from typing import TypeVar
from weakref import WeakValueDictionary

from jesper._native import Completion, CompletionQueue, Operation

Result = TypeVar("Result")

# Only the loop's reader refers to a queue, so closing the loop removes the entry.
_queues: WeakValueDictionary[asyncio.AbstractEventLoop, CompletionQueue] = WeakValueDictionary()
os.register_at_fork(after_in_child=_queues.clear)


async def run_operation(operation: "Operation[Result]") -> Result:
    loop = asyncio.get_running_loop()
    queue = _queues.get(loop)
    if queue is None:
        queue = CompletionQueue()
        loop.add_reader(queue.fileno(), queue.deliver_results)
        _queues[loop] = queue
    future: asyncio.Future[Completion[Result]] = loop.create_future()
    task = queue.start_operation(operation, future)
    try:
        return (await future).take_result()
    finally:
        task.cancel()
