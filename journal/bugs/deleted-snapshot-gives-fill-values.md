# A deleted snapshot read as zeros through S3

- **Found by:** a model that tested 0.5.0.
- **Symptom:** After `snapshot delete`, an open zarr array in the snapshot's bucket returned fill values.
- **Cause:** A deleted snapshot and one that never existed had one error, which became 404. A deletion during the read of a block gave `Missing`, and so 404 too.
- **Fix:** Both give `SnapshotDeleted`, which is 403 for objects and listings. HeadBucket still gives 404. See [the decision](../removed-and-stale-reads.md).
- **Cost:** A GetObject in a deleted snapshot gets 403 instead of 404.
- **Tests:** `test_deleted_snapshot_gives_fill_values`.
