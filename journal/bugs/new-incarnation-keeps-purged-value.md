# A former writer with a new incarnation kept a purged value

- **Found by** a model that read [an earlier fix](ancestor-writer-keeps-purged-value.md).
- **Symptom:** 45 s after a purge, the value was still in that node's segment.
- **Cause:** the writer skipped permanently removed members, but a node can keep its store under a new incarnation.
- **Fix:** the writer asks every former writer's node that is not retired to apply removals.
- **Cost:** a former writer with an empty disk also fetches the shard's index.
- **Test:** `test_new_incarnation_keeps_purged_value`. Its setup waits for the [erasure of replayed values](idle-interim-writer-keeps-purged-value.md) before the put,
  because that compaction removed the value before the purge.
