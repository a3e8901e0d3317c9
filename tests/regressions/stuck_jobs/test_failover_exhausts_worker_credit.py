"""A job has the default --verify all. Its scheduler restarts while the first runs, eight slot hours on each worker,
wait for their reruns. The job must continue.

To take under four minutes, each of the two workers has 480 slots and each task sleeps for 65 s. A worker with 16 slots
reaches the same slot time with tasks of 30 minutes. With `--control` the scheduler keeps running.
"""

import re
import resource
import struct
import time

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import require, wait_until

SLOT_COUNT, TASK_SECONDS = 480, 65
WORKER_LABS = ["lab-01", "lab-02"]


def build_sleep_module(seconds):
    """Returns a WASI command that calls poll_oneoff with one relative timeout."""

    def encode_vector(contents):
        return bytes([len(contents)]) + contents

    subscription = struct.pack("<QQIxxxxQQQ", 0, 0, 1, seconds * 10**9, 0, 0)
    sections = {
        1: bytes.fromhex("02 60 04 7f7f7f7f 01 7f 60 00 00"),
        2: b"\1" + encode_vector(b"wasi_snapshot_preview1") + encode_vector(b"poll_oneoff") + b"\0\0",
        3: b"\1\1",
        5: b"\1\0\1",
        7: b"\2" + encode_vector(b"memory") + b"\2\0" + encode_vector(b"_start") + b"\0\1",
        10: b"\1" + encode_vector(bytes.fromhex("00 4100 41c000 4101 418001 1000 1a 0b")),
        11: b"\1\0\x41\0\x0b" + encode_vector(subscription),
    }
    return b"\0asm\1\0\0\0" + b"".join(bytes([number]) + encode_vector(body) for number, body in sections.items())


def get_job_status(pool, name):
    return (pool.query_json("job", "status", name, timeout="10s") or [{"accepted_count": 0, "running_count": 0}])[0]


@pytest.mark.needs_quiet_machine
@pytest.mark.xfail(reason="the first runs of a lost scheduler never settle", strict=False)
def test_failover_exhausts_worker_credit(is_control):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--first-lab-nodes", "3", timeout="3s") as pool:
        for lab in WORKER_LABS:
            config = pool.get_node_directory(f"{lab}.n00") / "node.toml"
            config.write_text(re.sub(r"slots = \d+", f"slots = {SLOT_COUNT}", config.read_text()))
        pool.start_all()
        for name, seconds in [("long.wasm", TASK_SECONDS), ("short.wasm", 0)]:
            (pool.root / name).write_bytes(build_sleep_module(seconds))
        task_count, lab_arguments = 2 * SLOT_COUNT, ["--labs", ",".join(WORKER_LABS)]
        pool.run_checked(
            "job",
            "submit",
            pool.root / "long.wasm",
            "--array",
            f"0-{task_count - 1}%{task_count}",
            *lab_arguments,
            timeout="20s",
        )

        # The first runs start within about 5 s.
        time.sleep(TASK_SECONDS + 20)
        status = get_job_status(pool, "long.wasm")
        print("before the failover:", status)
        require(status.get("scheduler"), "the job has no scheduler")
        accepted_count = status["accepted_count"]
        if not is_control:
            pool.stop_node(status["scheduler"])
            pool.start_node(status["scheduler"])
            time.sleep(10)
            # Leases that are still running after 35 s are not those of the killed scheduler, and have been admitted.
            if not wait_until(lambda: get_job_status(pool, "long.wasm")["running_count"] < 10, 35, 1):
                return
        if wait_until(
            lambda: get_job_status(pool, "long.wasm")["accepted_count"] > accepted_count, TASK_SECONDS + 10, 2
        ):
            return
        status = get_job_status(pool, "long.wasm")
        if status["running_count"] >= 10:
            return
        pool.run_checked("job", "submit", pool.root / "short.wasm", *lab_arguments, timeout="20s")
        time.sleep(10)
        raise AssertionError(
            f"expected progress after the failover; got state {status['state']}, {status['accepted_count']} of {task_count} accepted, "
            f"{status['running_count']} running, waiting: {status['waiting_reason']!r}. "
            f"A new job of one empty task is {get_job_status(pool, 'short.wasm')['state']} after 10 s"
        )
