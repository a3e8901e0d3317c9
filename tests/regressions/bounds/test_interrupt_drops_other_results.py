"""Raises KeyboardInterrupt in an event loop with 4,000 gets, runs the loop again, and counts the gets that never end."""

import asyncio
import logging
import signal
import warnings

import jesper

from regressions.harness.pool import Pool

# asyncio itself loses at most the one callback that the interrupt ends.
TOLERATED_TASK_COUNT = 2


def check_interrupt(is_control):
    logging.getLogger("asyncio").disabled = True
    warnings.simplefilter("ignore")
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    with Pool(is_json=False) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        pool.run_checked("put", "-", "lab-00:raw/a", input_text="value")
        client, loop = jesper.AsyncClient(pool.get_config(), timeout=2), asyncio.new_event_loop()
        for attempt in range(10 if is_control else 100):
            tasks = [loop.create_task(client.get("lab-00:raw/a")) for _ in range(4000)]
            try:
                signal.setitimer(signal.ITIMER_REAL, 0 if is_control else 0.03 + attempt % 30 * 0.004)
                loop.run_until_complete(asyncio.wait(tasks, timeout=5))
                signal.setitimer(signal.ITIMER_REAL, 0)
            except KeyboardInterrupt:
                pass
            try:
                loop.run_until_complete(asyncio.wait(tasks, timeout=1))
                if sum(not task.done() for task in tasks) > TOLERATED_TASK_COUNT:
                    loop.run_until_complete(asyncio.sleep(10))
            except RuntimeError:
                continue
            if (count := sum(not task.done() for task in tasks)) > TOLERATED_TASK_COUNT:
                return f"expected every other get to end within its timeout of 2 s; got {count} of 4000 that are pending after 11 s"
    return None


def test_interrupt_drops_other_results(is_control):
    violation = check_interrupt(is_control)
    assert not violation, violation
