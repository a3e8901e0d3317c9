# `sync --delete` refused a directory that was bind-mounted on itself

- **Found by:** a model acting as tester.
- **Symptom:** Each change between a shell and a service with `ReadOnlyPaths=` needed `--force`. The fix of `sync-delete-misses-bind-mount` introduced it.
- **Cause:** Every mount root counted as a mount point.
- **Fix:** A mount that shows the directory which it covers does not count, unless that directory is a mount point itself.
- **Cost:** None.
- **Tests:** `test_sync_delete_refuses_same_directory`, `a_bind_mount_of_a_directory_on_itself_changes_no_mount_point`.
