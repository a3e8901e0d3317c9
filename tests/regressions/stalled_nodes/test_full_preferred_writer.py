"""The owner's preferred node restarts with a full disk, and its other node saves one put in the meantime.

All five replicas and both nodes of the owner are then up, and only one is full, so at least purges must be accepted.
If they are, the other node restarts too. With --control the preferred node has space.
"""

import re
import signal
import time

from regressions.harness.pool import Pool
from regressions.harness.support import measure_wait

RECOVERY_SECONDS = 30


def check_progress(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1, "--first-lab-nodes", 2, "--disk-limit", "1GB") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        for name in ("first", "second"):
            pool.run_checked("put", "-", f"lab-00:data/{name}", input_text="value")
        preferred_node = pool.query_json("locate", "lab-00:data/first")[0]["writer"]
        [other_node] = set(pool.list_lab_nodes("lab-00")) - {preferred_node}

        pool.stop_node(preferred_node, signal.SIGTERM)
        pool.run_checked("put", "-", "lab-00:data/third", input_text="value")
        if not is_control:
            config_path = pool.get_node_directory(preferred_node) / "node.toml"
            config_path.write_text(
                re.sub(r"disk_limit_bytes = \d+", "disk_limit_bytes = 10000", config_path.read_text())
            )
        time.sleep(2)
        pool.start_node(preferred_node)
        time.sleep(5)

        results = []

        def try_purge(name):
            results.append(pool.run_command("rm", "--purge", f"lab-00:data/{name}"))
            return results[-1].returncode in (0, 3)

        event = f"the restart of {preferred_node}"
        if measure_wait(lambda: try_purge("first"), RECOVERY_SECONDS) is not None:
            pool.stop_node(other_node, signal.SIGTERM)
            pool.start_node(other_node)
            event += f" and then of {other_node}"
            if measure_wait(lambda: try_purge("second"), RECOVERY_SECONDS) is not None:
                return None
        exit_code = results[-1].returncode
        print((results[-1].stdout + results[-1].stderr).strip()[:600])
        print(f"status: {pool.describe_problems()}")
        pool.stop_node(preferred_node, signal.SIGTERM)
        print(f"purge after {preferred_node} has stopped: saved is {try_purge('second')}")
        return (
            f"expected a saved purge, because five replicas and {other_node} are up and have space; "
            f"got exit code {exit_code} for {RECOVERY_SECONDS} s after {event}"
        )


def test_full_preferred_writer(is_control):
    violation = check_progress(is_control)
    assert not violation, violation
