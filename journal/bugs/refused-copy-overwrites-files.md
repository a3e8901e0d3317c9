# A refused copy overwrote other files

- **Found by:** a model acting as tester, in the fix of [cache-transaction-moves-old-value](cache-transaction-moves-old-value.md).
- **Symptom:** In a cache's transaction, a recursive copy onto one pending file raised, but replaced its other destinations. So did `put` and `pipe`.
  A copy of unrelated files took quadratic time.
- **Cause:** Each concurrent transfer checked its own paths, by a scan of all pending files.
- **Fix:** While a cache's transaction has files, a dry run checks all paths first. The transaction indexes its files by prefix.
- **Cost:** Such a copy reads the metadata of its sources twice.
- **Tests:** `test_a_refused_transfer_changes_no_other_file`, `test_a_copy_inspects_no_unrelated_pending_file`.
