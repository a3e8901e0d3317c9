"""Makes a one-core machine slow, as a hypervisor does that withholds its core."""

import contextlib
import os
import signal
import time


def throttle_processes(pids: list[int], stop_seconds: float, run_seconds: float, duration_seconds: float) -> None:
    """Alternately stops and continues `pids`. It occupies the core meanwhile, so that the nodes measure it as busy."""
    # A descriptor never refers to another process after an outage has killed its node.
    descriptors = [os.pidfd_open(pid) for pid in pids]
    end_time = time.monotonic() + duration_seconds
    while (now := time.monotonic()) < end_time:
        send_signal(descriptors, signal.SIGSTOP)
        while time.monotonic() < min(now + stop_seconds, end_time):
            pass
        send_signal(descriptors, signal.SIGCONT)
        time.sleep(run_seconds)
    for descriptor in descriptors:
        os.close(descriptor)


def send_signal(descriptors: list[int], signal_number: int) -> None:
    for descriptor in descriptors:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(descriptor, signal_number)
