# `sync` uploaded nothing without /proc

- **Found by:** a model acting as tester.
- **Symptom:** Every upload failed in a chroot. The fix of `sync-delete-misses-replaced-fuse-mount` introduced it.
- **Cause:** The mount table was required.
- **Fix:** A missing table is empty. `statfs` recognizes FUSE, and a mount that nothing else identifies needs an equal file.
- **Cost:** A network or memory file system has another identity without /proc, so a change between the two environments needs `--force`.
- **Tests:** `test_sync_needs_proc`.
