# Two marked stores blocked a lab's first write

- **Found by:** A model acting as tester. It was a regression from the fix of [two rollbacks](two-rollbacks-lose-write.md).
- **Symptom:** With four replicas and the owner up, a lab's first term never started if two replicas had marked stores.
- **Cause:** A shard without a commit had no last writer, so only three peers could count.
- **Fix:** The candidate with the highest promise counts as that writer. If nobody reports a promise, three replicas suffice, because a first term needs four promises.
- **Cost:** None.
- **Test:** `test_verified_store_blocks_new_shard`.
