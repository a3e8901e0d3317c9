# Without its state, `sync --delete` trusted any directory

- **Found by:** a model acting as tester.
- **Symptom:** Another file system at the source deleted every key.
- **Cause:** The guard had nothing to compare with, and then allowed the deletion.
- **Fix:** Before a first run writes, each directory that lacks an uploaded file must have a non-empty file that equals its key. The state
  (version 3) remembers the others until `--force`, so that the run's own uploads confirm nothing.
- **Cost:** A first run lists the prefix up to twice more. It needs `--force` if all files of such a directory are new.
- **Rejected:** Refusing every deletion without state would stop each client that keeps none. Such a client still cannot tell a removed
  mount point from a deleted directory, or recognize the files that its last run uploaded from a wrong disk.
- **Tests:** `test_sync_delete_without_state`, `without_state_only_an_equal_file_confirms_a_directory`.
