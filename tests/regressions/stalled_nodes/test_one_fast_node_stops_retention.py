"""Retention must run while one of the owner's two nodes has a wrong wall clock."""

import os
import signal

from regressions.harness.clock_faults import build_clock_environment
from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

TIMEOUT_SECONDS = 60


def check_retention(is_control):
    clock_environment = build_clock_environment(60 if is_control else 3600)
    with Pool("--labs", "6", "--nodes-per-lab", "1", "--first-lab-nodes", "2", is_text=False) as pool:
        pool.start_all()

        def restart_node(node, environment):
            pool.stop_node(node, signal.SIGTERM)
            os.environ.update(environment)
            pool.start_node(node)
            for name in environment:
                del os.environ[name]

        pool.query_checked("namespace", "create", "raw", "--retention", "5s")
        for node in ("lab-00.n00", "lab-00.n01"):
            restart_node(node, clock_environment)
            address = f"lab-00:raw/{node}"
            for value in (b"1", b"2"):
                pool.query_checked("--timeout", "30s", "put", "-", address, input_bytes=value)
            if not wait_until(
                lambda: pool.run_command("get", "--version", 1, address).returncode == 3, TIMEOUT_SECONDS, 2
            ):
                logs = "".join(path.read_text() for path in pool.directory.glob("lab-00/nodes/*/node.log"))
                return (
                    f"expected version 1 to be removed about 5 s after its replacement; got it after {TIMEOUT_SECONDS} s "
                    f"with the clock of {node} one hour fast, and {logs.count('maintenance failed')} warnings in the lab's logs"
                )
            restart_node(node, {})


def test_one_fast_node_stops_retention(is_control):
    violation = check_retention(is_control)
    assert not violation, violation
