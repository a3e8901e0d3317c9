# A purge left its value on a node that the shard had moved off

- **Found by** a model that tested 0.5.0.
- **Symptom:** a drained node kept running, and still had the plain text two minutes after a purge.
- **Cause:** a dropped copy was only freed, and no later purge reaches that node.
- **Fix:** a dropped chain's values, and those of its tail, are [erased](../erasure-of-freed-links.md).
- **Same mistake:** a former replica keeps its copy while a current one is down, and fetched nothing meanwhile. No purge reached it for `repair_grace_ms`, or for good without a spare lab. It now catches up every 30 s while one or two replicas are unavailable.
- **Cost:** a move rewrites each segment of the old replica that holds a value of the shard. A waiting former replica receives the shard's writes.
- **Limit:** a node that is retired before it has dropped a copy has no peers any more, and keeps it.
- **Tests:** `a_dropped_shard_leaves_no_expired_settled_or_unsettled_value_also_after_a_restart`, and the scenarios `purge_after_drain` and `purge_while_former_replica_keeps_copy`.
