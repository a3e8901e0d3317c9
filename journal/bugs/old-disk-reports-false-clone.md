# A node restored from before a split took one incarnation per successor

- **Found by** a model that checked [an earlier fix](restored-pool-stuck-after-split.md). The node then took itself for a clone, and `status` reported `cloned_node`.
- **Cause:** each successor inherited the proof of the rollback, and each proof caused a new incarnation.
- **Fix:** a new incarnation discards the proofs of all shards.
- **Cost:** none.
- **Test:** the last assertion of `test_restored_pool_stuck_after_split`.
