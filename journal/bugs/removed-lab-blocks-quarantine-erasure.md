# A removed lab's shard kept every node from erasing its quarantine

- **Found by** a model that tested 0.5.0.
- **Symptom:** three former replicas of a removed lab got new disks. No node of the pool erased a quarantine after that, and `status` gave no reason.
- **Cause:** a shard that has lost most replicas blocked every erasure, because a forced seal can continue from any learner's copy. A removed lab's shard gets no seal, so that never ended.
  A single lost replica likewise blocked the other replicas for good, both their erasures and the replacement of an unreadable store.
- **Fix:** such a shard counts only for the nodes that it or its parent names, and nobody waits for its lost replicas while three remain.
  With fewer, a named node's quarantine can be the last copy. The scanning node then asks for the approvals of that lab's erasure, as a replica does, and ignores the shard once it has them.
- **Limit:** without an erasure period, such a quarantine stays until an operator deletes it.
- **Tests:** `test_removed_lab_blocks_quarantine_erasure.py`, and the scenario `erase_quarantine_with_last_copies_after_period`.
