# `cp` reported a snapshot's purged value as unavailable

- **Found by:** a model that tested 0.5.0.
- **Symptom:** Exit code 4 instead of 3, if the key was written again.
- **Cause:** Each command had to convert the error itself, and `cp` did not.
- **Fix:** `cp` and `sync` open values through their `ObjectView`, and the conversion is private to the client. See [the decision](../removed-and-stale-reads.md).
- **Cost:** None.
- **Tests:** `test_snapshot_cp_reports_purge_as_unavailable`.
