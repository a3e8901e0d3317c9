# After an upgrade, a shard needed five members

- **Found by:** A model acting as tester. It was a regression from the fix of [two rollbacks](two-rollbacks-lose-write.md).
- **Symptom:** Three replicas and the writer refused all requests after their first start from directories of release 0.2.0.
- **Cause:** Such a store records no change time, and so counted as a copy.
- **Fix:** Without a recorded time, only a segment whose change time is later than its modification time shows a copy.
- **Cost:** A backup of a 0.2.0 directory that is restored without modification times is not detected. The operator can mark it.
- **Tests:** `test_upgrade_needs_five_members`, `store_without_origin_is_unverified_only_with_a_restored_segment`.
