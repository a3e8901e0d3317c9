# A purged value stayed in a quarantine while any other replica was down

- **Found by** a model that tested 0.5.0.
- **Symptom:** a replica quarantined its store and copied its shards again. With one other replica down, the quarantine kept a purged value indefinitely.
- **Cause:** the erasure waited for all five replicas of each shard. It also waited until no shard named the node's earlier incarnation, which needs every owner online.
- **Fix:** `is_quarantine_redundant` asks what the quarantine adds.
  - A replica's new copy starts at a seal after the damage. Without a possible loss, it has every saved write of the quarantine, on the same disk. Two other replicas' reports show that the shard is current.
  - A node of the owner never counts as one of the three copies, and needs three reports. Any other node needs four.
  - While a shard names the earlier incarnation, the quarantine can be the third copy of a write. At least two of the other four replicas have that write, and one of them is honest. If all four report the same commit, three honest ones have it.
- **Unchanged:** a node gives up a store in use only when all other replicas report, and a quarantine that a possible loss concerns stays.
- **Wrong guess:** four reports would be enough for the script. Its stopped node is also an owner, whose shard cannot be sealed.
- **Cost:** an operator has the quarantine for a manual recovery in fewer situations.
- **Tests:** the scenarios `erase_quarantine_without_fifth_copy` and `erase_quarantine_while_owner_is_offline`. `keep_quarantine_without_third_copy` and `keep_quarantine_while_owner_and_replica_are_offline` check the other side.
  They replace `keep_quarantine_without_fifth_copy`, which required the bug.
