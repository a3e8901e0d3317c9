# A full replica erased its copy for a state that no longer fitted

- **Found by** a model acting as tester, as an unreleased regression of [the erasure](full-replica-misses-purge.md). The replica stayed empty. It signed no promise, which blocked a failover while another replica was down, and it had nothing to recover after four lost disks.
- **Cause:** it decided from the size of its last failed transfer's target, and accepted reports of any later head. Sources refused to send a larger state's summary.
- **Fix:** all four other replicas must have reported exactly that target as their last and certified head within the last second, and its estimated size must fit within the disk limit. While a later head is known, sources send any state that is no larger than the copy, which refreshes the summary.
- **Cost:** the replica erases its copy only once writes pause and the last head is settled. Until then it keeps the purged values, and downloads and discards the first pages of a transfer every second.
- **Follow-up:** [the freed space is reserved](other-shard-takes-erased-space.md).
- **Not a bug:** a successor does not inherit `is_copy_erased`. It accepts only its own certificates, which an unverified replica has not signed, and a base without receipts (`split_shard_after_erasure`).
- **Tests:** `test_erased_replica_blocks_failover`, and the scenario `grow_shard_after_missed_purge`.
