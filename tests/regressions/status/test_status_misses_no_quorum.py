"""Kills a shard's writer and two replicas, so that three of its six members are up. The control kills three replicas."""

import re
import signal
import time

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import HarnessError, describe_status


def check_pool(pool, is_control):
    pool.found_pool(6, 2)
    pool.run_client("lab0", "namespace", "create", "raw", should_check=True)
    pool.put_value("lab0", "raw/sample", "12.5", should_check=True)
    location = pool.run_client("lab0", "locate", "lab0:raw/sample", should_check=True).stdout
    writer, *replicas = re.findall(r"lab\d\.n\d", location)
    for node in replicas[:3] if is_control else [*replicas[:2], writer]:
        pool.stop_node(node, signal.SIGKILL)
    time.sleep(5)
    read, write = pool.run_client("lab0", "get", "lab0:raw/sample"), pool.put_value("lab0", "raw/sample", "12.7")
    if 0 in (read.returncode, write.returncode):
        raise HarnessError("the shard still serves requests")
    problems = [problem for problem in pool.get_status("--lab", "lab0")["problems"] if problem.get("owner") == "lab0"]
    print(describe_status(pool.get_status("--lab", "lab0")))
    if all(problem["kind"] != "no_quorum" for problem in problems):
        return (
            f"expected no_quorum for a shard whose get and put exit with {read.returncode} and {write.returncode}; "
            f"got {[(problem['kind'], problem['severity']) for problem in problems]}"
        )
    return None


def test_status_misses_no_quorum(is_control):
    with FoundedPool() as pool:
        violation = check_pool(pool, is_control)
    assert not violation, violation
