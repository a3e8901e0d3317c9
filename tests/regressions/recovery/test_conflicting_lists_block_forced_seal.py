"""A lab shows the owner and the other labs node lists under different root keys. Three replicas then lose their disks.

With `--control`, all nodes get the owner's list.
"""

import json
import shutil
import signal

import pytest

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import describe_result, require_within, wait_until


def check_forced_seal(is_control, retiring_copies, timeout_seconds):
    """Each of the copies `first` and `second` adds a node. Those in `retiring_copies` also retire the lab's replica."""
    with FoundedPool() as pool:
        pool.found_pool(7, 1)
        query_rows = lambda *arguments: map(
            json.loads, pool.run_client("lab0", "--json", *arguments, should_check=True).stdout.splitlines()
        )
        # An owner prefers the witnesses with the lowest ids.
        liar = min(query_rows("pool", "labs"), key=lambda row: row["id"])["lab"]
        list_replicas = lambda lab: next(query_rows("locate", f"{lab}:raw/a"))["replicas"]
        owner = next(lab for lab in pool.labs if f"{liar}.n0" in list_replicas(lab))
        destroyed_nodes = [node for node in list_replicas(owner) if node != f"{liar}.n0"][:3]
        pool.run_client(owner, "namespace", "create", "raw", should_check=True)
        pool.put_value(owner, "raw/a", "saved", should_check=True)
        pool.wait_until_healthy()

        honest_nodes = [node for node in pool.processes if node != f"{liar}.n0"]
        pool.stop_nodes(pool.processes, signal.SIGTERM)
        for copy in ("first", "second"):
            shutil.copytree(pool.root / liar, pool.root / copy)
            pool.run_admin(copy, "lab", "rotate-key", "--offline")
            if copy in retiring_copies:
                pool.run_admin(copy, "node", "retire", "n0", "--force", "--offline")
            pool.add_node(liar, copy, "--offline", lab_directory=copy)
        for node in honest_nodes:
            copy = "first" if is_control or node == f"{owner}.n0" else "second"
            shutil.copy(pool.root / copy / "nodes" / copy / "pool.updates", pool.get_node_directory(node))
        pool.start_nodes(honest_nodes)
        pool.deploy_node(f"{liar}.first", "first")
        list_kinds = lambda: [problem["kind"] for problem in pool.get_status(lab=owner)["problems"]]
        require_within(lambda: is_control or "conflicting_node_lists" in list_kinds(), 60, "evidence of the conflict")

        pool.stop_nodes(destroyed_nodes)
        for node in destroyed_nodes:
            pool.erase_disk(node)
        pool.start_nodes(destroyed_nodes)

        def read_value():
            pool.run_client(owner, "accept-loss")
            return pool.run_client(owner, "get", f"{owner}:raw/a")

        assert wait_until(lambda: read_value().stdout == "saved", timeout_seconds), describe_result(read_value())


def test_conflicting_lists_block_forced_seal(is_control):
    check_forced_seal(is_control, ["first", "second"], 120)


@pytest.mark.xfail(
    strict=False, reason="a verifier requires the receipt of a replica that its own list does not retire"
)
def test_conflicting_retirement_blocks_forced_seal(is_control):
    check_forced_seal(is_control, ["first"], 45)
