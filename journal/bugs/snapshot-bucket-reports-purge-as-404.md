# A purge during a GetObject of a snapshot gave 404

- **Found by:** a model that tested 0.5.0.
- **Symptom:** 5 to 14 of 80 refused requests got `NoSuchKey`.
- **Cause:** The gateway converted only the error of opening the value, and not those of its chunks.
- **Fix:** An object of a snapshot reports its removal as `PurgedFromSnapshot` at every step. See [the decision](../removed-and-stale-reads.md).
- **Cost:** Rust programs match another variant.
- **Tests:** `test_snapshot_bucket_reports_purge_as_404` purges at a pause point between the manifest and the first chunk.
