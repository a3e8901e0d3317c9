# A node with a full disk deposed the writer and blocked its shards

- **Found by** a model acting as tester: after a rolling restart, even purges failed until the full node was stopped.
- **Cause:** the node could not import the index, but stayed preferred. It sent its `Prepare` without the index unless it had heard from the writer, which it often had not just after a start.
- **Fix:** a candidate without space for the index sends no `Prepare`, and [requests a takeover](writer-without-uplink.md). A full node that holds the index can accept one, so purges continue when all nodes are full.
- **Cost:** none.
- **Related:** [a full node that holds the whole index](full-writer-refuses-values.md).
- **Test:** `test_full_preferred_writer`, and the scenario `restart_preferred_node_with_full_disk`, which failed 8 of 8 seeds before.
