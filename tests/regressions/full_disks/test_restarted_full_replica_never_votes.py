"""Reads must continue while disks are full, and with the owner offline while four replicas are up.

Two replicas reach their disk limits, and the shard continues on the other three. Those two restart, and then the owner's
node stops. The control leaves out the restart.
"""

import os
import signal
import time

from regressions.harness.pool import Pool
from regressions.harness.support import wait_until

FULL_NODES = ["lab-04.n00", "lab-05.n00"]


def check_scenario(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1") as pool:
        for node in FULL_NODES:
            config = pool.get_node_directory(node) / "node.toml"
            config.write_text("disk_limit_bytes = 30000000\n" + config.read_text())
        pool.start_all()
        pool.query_checked("namespace", "create", "data", "--shared")
        pool.query_checked("put", "-", "lab-00:data/first", input_text="value")
        source = pool.root / "source"
        source.mkdir()
        for index in range(2500):
            (source / f"{index:05}").write_bytes(os.urandom(20000))
        pool.query_checked("sync", source, "lab-00:data/bulk/", timeout="60s")
        time.sleep(3)
        for node in [] if is_control else FULL_NODES:
            pool.stop_node(node, signal.SIGTERM)
            pool.start_node(node)
        time.sleep(10)
        pool.stop_node("lab-00.n00", signal.SIGTERM)

        results = []

        def read_key():
            results.append(pool.run_command("get", "lab-00:data/first", "-o", pool.root / "value", lab="lab-01"))
            return results[-1].returncode == 0

        if wait_until(read_key, 45):
            print("the read succeeded")
            return 0
        if "catching up" not in results[-1].stderr:
            raise RuntimeError(f"the read failed for another reason: {results[-1].stderr}")
        print(results[-1].stderr.strip())
        print(
            f"expected the value, which all five running replicas hold; got exit code {results[-1].returncode} in {len(results)} reads over 45 s"
        )
        return 1


def test_restarted_full_replica_never_votes(is_control):
    violation = check_scenario(is_control)
    assert not violation, violation
