# An interrupted upload recorded no mount point

- **Found by:** a model acting as tester.
- **Symptom:** After the disk was unmounted, `--delete` deleted the keys of the interrupted run.
- **Cause:** The state was saved only at the end of a run.
- **Fix:** The mount points are saved before the first key is written.
- **Cost:** One more write of the state file when they change.
- **Tests:** `test_sync_delete_forgets_mount_point`.
