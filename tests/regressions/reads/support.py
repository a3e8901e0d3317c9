"""Controls which writes the replicas of a shard hold."""

from regressions.harness.network_faults import CLIENT_GROUP_ID, block_connections, partition_nodes


def replicate_all_writes(pool, address):
    """Waits for a later write to the shard of `address`, because `locate` covers only the last write of its own key."""
    pool.save_value(f"{address}.barrier", "")
    pool.wait_until_replicated(f"{address}.barrier")


def isolate_replica(pool, address):
    """Returns a replica of `address` that other nodes and the clients with `CLIENT_GROUP_ID` no longer reach."""
    replicate_all_writes(pool, address)
    replica = pool.locate_key(address)["replicas"][0]
    partition_nodes(pool, [replica], [node for node in pool.nodes if node != replica])
    block_connections(pool, [CLIENT_GROUP_ID], [replica])
    return replica


def stop_other_nodes(pool, replica):
    pool.stop_nodes([node for node in pool.nodes if node != replica])
