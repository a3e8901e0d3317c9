"""Prints this machine's pauses, and its CPU time of each second, until SECONDS have passed.

The process has real-time priority, so it wakes late only if the hypervisor or the kernel withholds the core.
"""

import os
import sys
import time
from pathlib import Path

SLEEP_SECONDS = 0.01
MIN_STALL_SECONDS = 0.008


def main() -> None:
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    now = time.time()
    end_time, last_second = now + float(sys.argv[1]), 0
    while now < end_time:
        slept_at = time.time()
        time.sleep(SLEEP_SECONDS)
        now = time.time()
        if (delay := now - slept_at - SLEEP_SECONDS) >= MIN_STALL_SECONDS:
            print(f"stall {int(now * 1000)} {int(delay * 1000)}")
        if int(now) != last_second:
            last_second = int(now)
            print("cpu", last_second, *Path("/proc/stat").read_text().split()[1:9], flush=True)


if __name__ == "__main__":
    main()
