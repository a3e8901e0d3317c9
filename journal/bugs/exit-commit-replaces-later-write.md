# The commit of an unclosed file at exit replaced a later write

- **Found by** a model acting as tester. These were regressions of `files-lost-at-exit.md`, and were never released.
- **Causes:** a write-only user's commit was unconditional, and the commits run in reverse order. A cached `r+` or `a` file was uploaded even if it was only read.
- **Tried:** a conditional put for the write-only user. A conflict gives that user no version either.
- **Fix:** that user's commit gives a warning if its process has written the key since the finalizer. A cached file that has no `write` and still has its loaded contents saves nothing.
- **Cost:** `r+` and `a` hash the loaded value. A write-only user's commit still replaces what another process writes before the exit, as any put does.
- **Tests:** `test_write_only_exit_replaces_later_put`, `test_write_only_exit_reverses_files`, `test_a_deferred_commit_of_a_cache_loses_no_confirmed_write`, `test_only_a_modified_file_behind_a_cache_is_saved`.
- **Expected to fail:** `test_write_only_exit_replaces_external_put` shows the replaced put of another process.
