"""Kills `node retire --force` after it has written lab.toml and before it publishes, and repeats it. The control kills nothing."""

import json
import os
import signal
import subprocess
import time

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import HarnessError, measure_wait


def get_node_state(pool, lab, node):
    rows = map(json.loads, pool.run_client(lab, "--json", "node", "list", should_check=True).stdout.splitlines())
    return next(row["state"] for row in rows if row["node"] == node)


def check_pool(pool, is_control):
    pool.found_pool(6, 2)
    arguments = ["node", "retire", "n1", "--force"]
    lab_file = pool.directory / "lab0" / "lab.toml"
    if not is_control:
        # Each rename returns 0.5 s late, as on a slow disk, which widens the interval between saving and publishing.
        tracer = ["strace", "-f", "-o", "/dev/null", "-e", "trace=/^rename", "-e", "inject=/^rename:delay_exit=500000"]
        previous_text = lab_file.read_text()
        process = subprocess.Popen(
            [*tracer, pool.binary, *arguments, "--lab-dir", "lab0"], cwd=pool.directory, start_new_session=True
        )
        pool.clients.append(process)
        if measure_wait(lambda: lab_file.read_text() != previous_text, 30, 0.01) is None:
            raise HarnessError("lab.toml did not change")
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()
    repeat = pool.run_admin("lab0", *arguments, should_check=False)
    time.sleep(5)
    own_state, pool_state = get_node_state(pool, "lab0", "lab0.n1"), get_node_state(pool, "lab1", "lab0.n1")
    print(f"repeated command: exit code {repeat.returncode}: {(repeat.stdout + repeat.stderr).strip()}")
    print(f"`node list` with the lab's client.toml: {own_state}; with another lab's: {pool_state}")
    if pool_state != "retired" and "publish" not in repeat.stderr:
        return f"expected the repeated command to publish the retirement or to say that it is unpublished; got a node that is {pool_state} in the pool"
    return None


def test_killed_retire_reported_as_done(is_control):
    with FoundedPool() as pool:
        violation = check_pool(pool, is_control)
    assert not violation, violation
