# `sync` of a snapshot served a purged value without a label

- **Found by:** a model that tested 0.5.0.
- **Symptom:** With only a lagging replica reachable, `sync` wrote the purged value and exited with 0.
- **Cause:** Every read of a snapshot fell back to one replica after 1 s, but only `get` and Python's reads passed the label on.
- **Fix:** Only a read that returns the label falls back. All others wait for a quorum. See [the decision](../removed-and-stale-reads.md).
- **Cost:** Those reads are refused without a quorum.
- **Tests:** `test_snapshot_sync_serves_purged_value_unlabelled` covers `sync`, `ls`, `find`, `stat`, fsspec and S3.
