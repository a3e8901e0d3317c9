"""Stops a command at a call of `jesper_types::test_hooks::reach_pause_point`, which only the test build has.

A stopped command can hold a lock in its state directory, so concurrent commands need `pool.create_client`.
"""

import os
import signal

from .support import HarnessError


def start_paused_command(pool, pause_point, *arguments, should_pause=lambda: True, **options):
    """Returns the process of the command, stopped at its first pass of `pause_point` where `should_pause()` is true."""
    process = pool.start_command(*arguments, env=os.environ | {"JESPER_TEST_PAUSE_POINT": pause_point}, **options)
    while wait_for_pause(process):
        if should_pause():
            return process
        process.send_signal(signal.SIGCONT)
    raise HarnessError(f"{arguments} ended without a pause at {pause_point!r}: {process.communicate()}")


def finish_paused_command(process, signal_number=None):
    """Sends `signal_number`, lets `process` pass all further pause points, and returns its exit code."""
    if signal_number:
        process.send_signal(signal_number)
    process.send_signal(signal.SIGCONT)
    while wait_for_pause(process):
        process.send_signal(signal.SIGCONT)
    return process.wait()


def wait_for_pause(process):
    """Returns whether `process` has stopped and not exited. Its output must fit into its pipes."""
    if process.returncode is not None:
        return False
    return os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT).si_code == os.CLD_STOPPED
