# The commit of an unclosed file at exit overwrote a later put

- **Found by:** a model acting as tester. It was a regression of `failing-exit-saves-partial-text-file.md`, and was never released.
- **Cause:** `sys.exit(0)` drops a local file before threads and `atexit` handlers end, but its unconditional commit ran after them.
- **Fix:** The finalizer reads the key's version, and the commit is conditional on it. A conflict gives a warning.
- **Cost:** One read for each file that is saved at exit.
- **Test:** `test_a_commit_at_exit_overwrites_no_later_write`.
