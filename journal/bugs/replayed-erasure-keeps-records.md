# A restart after an erasure kept records and purged values

- **Found by** a model that read the code of [the erasure](full-replica-misses-purge.md), which is unreleased. Shown only in a test of the store.
- **Symptom:** after a restart between an erasure and the next checkpoint, the empty copy had the keys that were settled since the previous checkpoint.
- **Cause:** replay inserts leaves in batches. The erasure did not see the pending ones, which then went into the new copy.
- **Fix:** replay inserts them before an erasure, as it does before a replacement.
- **Cost:** none.
- **Test:** `a_replayed_erasure_covers_the_commits_after_the_checkpoint`.
