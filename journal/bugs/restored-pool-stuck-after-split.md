# A range stayed unavailable after a replica was restored from before a split

- **Found by** a model acting as tester: with every node up, both successors had no quorum, and `repair --force` exited with 0 and changed nothing.
- **Cause:** the seal's certificate held the restored replica's receipt, but only reported heads of the current shard were checked for that, and a successor's base has no receipts.
  The replica kept its incarnation, so all nodes waited for a base that none had.
- **Fix:** a member applies the same check to the seal's certificate when it learns of the succession. It then takes a new incarnation, which permits a forced seal.
- **Cost:** five replicas whose backups lack only the split itself now need a forced seal. In the simulator they used to recover without one.
- **Remaining:** [a restart could lose the finding](restored-replicas-forget-rollback-proof.md), which is fixed. A backup that precedes the node's copy of the parent is not detected in this way.
- **Tests:** `test_restored_pool_stuck_after_split`, and the scenario `restore_replicas_from_before_split`.
