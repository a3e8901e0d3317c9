"""Changes a node's port as docs/operations/nodes.md describes, and restarts it. The control changes only its host."""

import signal

import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import wait_until


@pytest.mark.xfail(reason="node.toml keeps the port of the first address")
def test_node_set_address_keeps_listen_port(is_control):
    with Pool("--labs", "7", "--nodes-per-lab", "1", timeout="60s") as pool:
        pool.start_all()
        lab_options, node = ["--lab-dir", pool.directory / "lab-00"], "lab-00.added"
        pool.run_checked("node", "add", "added", "--address", "127.0.0.1:21400", *lab_options)
        pool.node_directories[node] = pool.directory / "lab-00/nodes/added"
        pool.start_node(node)
        pool.wait_until_healthy()
        address = "localhost:21400" if is_control else "127.0.0.1:21500"
        result = pool.run_checked("node", "set", "added", "--address", address, *lab_options)
        pool.stop_node(node, signal.SIGTERM)
        pool.start_node(node)
        output = result.stdout + result.stderr + (pool.get_node_directory(node) / "node.log").read_text()
        assert "listen_address" in output or wait_until(pool.is_healthy, 15), (
            f"the node is unreachable at {address}, and neither `node set` nor its log names listen_address"
        )
