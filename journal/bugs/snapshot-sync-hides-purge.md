# `sync --snapshot` asked for another read of a purged version

- **Found by:** a model, by reading.
- **Symptom:** If a key was purged and written again, `sync --snapshot` exited with 4 and "read the key again". `get --snapshot` reports the purge with 3.
- **Cause:** `open_object` does not know that a version is from a snapshot, and only `Snapshot::get` converted its error.
- **Fix:** Both use `ObjectError::into_snapshot_error`.
- **Cost:** None.
- **Test:** `a_sync_of_a_snapshot_reports_the_purge_of_a_replaced_version`.
