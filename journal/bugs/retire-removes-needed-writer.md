# A retirement removed the writer on which a shard depended

- **Found by** a model that tested 0.5.0.
- **Symptom:** with two replicas down, `node drain --wait` and `node retire` passed for the shard's writer. Writes stopped, and the later repair was a possible loss.
- **Cause:** both checked only other labs' shards.
- **Fix:** they also check the lab's own shards. A node that holds a shard's index, or is silent, is needed until four replicas can vote and hold the saved writes,
  or three do and another node is the current writer. A running node is also needed while no other node of its lab responds.
- **Cost:** a drain waits for the repair of the lab's own shards, and for the start of a node that was added to replace it.
- **Tests:** `test_retire_removes_needed_writer`, `crates/jesper/src/commands/node_drain/copies/tests.rs`.
