# Commits in flight can exceed the reserve (open)

- **Found by** a model, under load with full disks. It was a documented limit.
- **Shows as:** reads of those commits' keys, and all later writes of their shard, are refused until a replica has space.
- **Cause:** if the writer and two replicas hold a commit, every read quorum contains a holder, and no four members can tell it from a saved one. It must be completed, which needs space on a third replica.
- **Attempt:** a writer now [keeps at most one reserve in flight](upload-blocks-purges.md) per shard, if values are at most 1 MiB. Several busy shards still share a node's reserve. Their writers are in different labs, so bounding their sum needs credits from each replica, which is a new protocol.
- **Also open:** once another program has taken the space that is set aside for removals, a purge frees nothing, because no checkpoint fits. Only allocating all of that space in advance would prevent it.
- **Test:** `test_commits_in_flight_exceed_reserve`, expected to fail.
