"""Four of six single-node labs lose their link to the rest, but not to each other, and retire those nodes with `--force`.

A client that reaches only the four must not get an old value as current.
"""

import os

import pytest

from regressions.harness.membership import copy_lab_directory, require_lab_success, run_lab_command
from regressions.harness.network_faults import CLIENT_GROUP_ID, block_connections, enable_firewall, partition_nodes
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require_within

ADDRESS, FIRST_NEW_PORT = "lab-00:raw/key", 30000
RETIRE_COMMAND = ["node", "retire", "n00", "--force"]


def start_pool(pool):
    """Returns the nodes to retire, and copies of their labs' directories, which cannot update the nodes' own files."""
    enable_firewall(pool)
    pool.start_all()
    pool.run_checked("namespace", "create", "raw", "--shared")
    pool.save_value(ADDRESS, "old")
    pool.wait_until_replicated(ADDRESS)
    nodes = pool.nodes[2:]
    return nodes, [copy_lab_directory(pool, node.split(".")[0], node.split(".")[0]) for node in nodes]


def isolate_nodes(pool, nodes):
    partition_nodes(pool, nodes, [node for node in pool.nodes if node not in nodes])
    block_connections(pool, [os.getegid()], nodes)


def list_retired_nodes(pool):
    return [row["node"] for row in pool.query_checked("node", "list") if row["state"] == "retired"]


def test_minority_retires_directory_node_only_on_request(is_control):
    """With `--control` exactly half of the nodes respond, which suffices."""
    with Pool(timeout="5s") as pool:
        nodes, directories = start_pool(pool)
        isolate_nodes(pool, nodes[:3] if is_control else nodes)
        directory = directories[0]
        if is_control:
            require_lab_success(pool, directory, *RETIRE_COMMAND)
        else:
            results = [run_lab_command(pool, directory, *RETIRE_COMMAND)]
            assert results[0].returncode == 4, describe_result(results[0])
            require_lab_success(pool, directory, *RETIRE_COMMAND, "--offline")
            results.append(run_lab_command(pool, directory, "lab", "publish"))
            results.append(pool.run_command("pool", "publish", directory / "lab.toml", "--force"))
            for result in results:
                assert result.returncode == 4 and "is switched off" in result.stderr, describe_result(result)
            assert list_retired_nodes(pool) == []
            pool.stop_node(nodes[0])
            pool.run_checked("pool", "publish", directory / "lab.toml", "--without-quorum")
        assert list_retired_nodes(pool) == nodes[:1]


def test_only_one_lab_retires_a_node_in_a_minority(is_control):
    """Four labs with two nodes each are down, except with `--control`."""
    with Pool("--labs=6", "--nodes-per-lab=2", timeout="10s") as pool:
        pool.start_all()
        pool.stop_nodes([] if is_control else pool.nodes[4:])
        require_lab_success(pool, pool.get_lab_directory("lab-02"), "node", "retire", "n01", "--force")
        for lab, name in [("lab-03", "n01"), ("lab-02", "n00")]:
            result = run_lab_command(pool, pool.get_lab_directory(lab), "node", "retire", name, "--force")
            assert result.returncode == 0 if is_control else "is switched off" in result.stderr, describe_result(result)


@pytest.mark.xfail(reason="running nodes that are stated to be switched off renew each other's leases")
def test_retired_replicas_renew_leases(is_control):
    """The labs state that the four are switched off, which is true only with `--control`."""
    with Pool("--labs=6", "--nodes-per-lab=1", "--limit=repair_grace_ms=15s", timeout="5s") as pool:
        nodes, directories = start_pool(pool)
        reader_config = pool.create_client(directories[0].name)
        isolate_nodes(pool, nodes)
        if is_control:
            pool.stop_nodes(nodes)
        for directory in directories:
            require_lab_success(pool, directory, *RETIRE_COMMAND, "--without-quorum")
        for index, directory in enumerate(directories):
            node, address = f"{directory.name}.new", f"127.0.0.1:{FIRST_NEW_PORT + 2 * index}"
            require_lab_success(pool, directory, "node", "add", "new", "--address", address, "--listen", address)
            pool.node_directories[node] = directory / "nodes" / "new"
            block_connections(pool, [pool.group_ids[retired] for retired in nodes], [node])
            pool.start_node(node)
            pool.wait_until_listening([node])

        def has_repaired_shard():
            pool.run_command("accept-loss")
            return pool.get_value(ADDRESS, pool.create_client("lab-00")) == (0, "old")

        require_within(has_repaired_shard, 180, "the repair")
        pool.save_value(ADDRESS, "new", timeout="60s")
        block_connections(pool, [CLIENT_GROUP_ID], [node for node in pool.nodes if node not in nodes])
        answer = pool.get_value(ADDRESS, reader_config, "10s", CLIENT_GROUP_ID)
        assert answer != (0, "old"), f"expected 'new' or a refusal, got {answer}"
