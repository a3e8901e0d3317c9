"""A replica that has missed a write, and is then the only running node."""

from regressions.harness.network_faults import CLIENT_GROUP_ID, block_connections, partition_nodes


def isolate_replica(pool, address):
    """Returns a replica of `address` that other nodes and the clients with `CLIENT_GROUP_ID` no longer reach."""
    pool.wait_until_replicated(address)
    replica = pool.locate_key(address)["replicas"][0]
    partition_nodes(pool, [replica], [node for node in pool.nodes if node != replica])
    block_connections(pool, [CLIENT_GROUP_ID], [replica])
    return replica


def stop_other_nodes(pool, replica):
    pool.stop_nodes([node for node in pool.nodes if node != replica])
