# A Python client kept serving a deleted snapshot

- **Found by:** a model acting as tester.
- **Symptom:** Reads succeeded after another process had deleted it.
- **Cause:** Open snapshots were cached without a check.
- **Fix:** Each call confirms that the snapshot exists, and concurrent calls share that read.
- **Cost:** One more round trip per call, which takes 1 s without a quorum.
- **Tests:** `test_deleted_snapshot_stays_readable`.
