# A second restart made an old disk count as verified

- **Found by:** A model acting as tester, against the fix of [two rollbacks](two-rollbacks-lose-write.md).
- **Symptom:** Two backups lacked a shard. Their nodes restarted before they learned of it, and then served a replaced value as current.
- **Cause:** The store's mark passed only to the shards that its first process opened.
- **Fix:** The metadata entry `incomplete-store` stays, and marks each shard that the node opens later. A successor takes its parent's state.
- **Cost:** Such a node compares the log of every shard that it joins. If two join one shard together, five members must be up once.
- **Tests:** `test_second_restart_forgets_old_disk`, and the scenario `open_shard_after_second_restart`.
