# An unmodified text file made a Python program exit with 1

- **Found by:** `test_a_deferred_commit_of_a_cache_loses_no_confirmed_write`, after dropped files began to change the [exit status](../python-exit-status.md). It was never released.
- **Symptom:** A program opened a cached file with `r+`, only read it, and left it open. It exited with 1.
- **Cause:** A text wrapper can hold bytes that it has not written yet, so every file with one counted as modified.
- **Fix:** The check flushes the wrapper into the local copy, which saves nothing, and then compares that copy's digest.
- **Test:** `test_a_file_that_is_discarded_on_purpose_keeps_the_exit_status[unmodified_text]`.
