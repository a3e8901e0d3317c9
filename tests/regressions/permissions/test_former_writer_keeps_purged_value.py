"""A writer that is down during a purge and for 10 more minutes keeps the purged value in its files.

All clocks advance together by 11 minutes instead of a wait. In the control they do not advance.
"""

import os
import signal
import time

import jesper

from regressions.harness.clock_faults import build_clock_environment
from regressions.harness.disk_faults import count_occurrences
from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

ADDRESS = "lab-00:raw/subject"
MARKER = b"SENSITIVE-VERSION"
PURGE_TIMEOUT_SECONDS = 60


def check_scenario(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--first-lab-nodes", 2, is_text=False, timeout="5s") as pool:
        pool.start_all()
        client = jesper.Client(str(pool.get_config()), timeout=20)
        client.create_namespace("raw", shared=True)
        client.put(ADDRESS, MARKER + b"-1")
        writer = pool.query_json("locate", ADDRESS)[0]["writer"]
        time.sleep(2)
        pool.stop_node(writer, signal.SIGTERM)
        client.put(ADDRESS, MARKER + b"-2")
        pool.run_command("rm", "--purge", ADDRESS, timeout="20s").check_returncode()

        os.environ.update(build_clock_environment(0 if is_control else 660))
        for node in list(pool.processes):
            pool.stop_node(node, signal.SIGTERM)
            pool.start_node(node)
        pool.run_command("put", "-", "lab-00:raw/later", input_bytes=b"1", timeout="30s").check_returncode()
        time.sleep(12)
        pool.start_node(writer)
        time.sleep(3)
        pool.run_command("put", "-", "lab-00:raw/last", input_bytes=b"1", timeout="30s").check_returncode()

        def list_holders():
            return [node for node in pool.nodes if count_occurrences(pool, node, MARKER)]

        wait_until(lambda: not list_holders(), PURGE_TIMEOUT_SECONDS, 2)
        holders = list_holders()
        print(f"the first writer was {writer}, and the writer is now {pool.query_json('locate', ADDRESS)[0]['writer']}")
        print(
            f"expected the purged value in no node's files {PURGE_TIMEOUT_SECONDS} s after the writer's return; got {holders}"
        )
        return int(bool(holders))


def test_former_writer_keeps_purged_value(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
