# A cache's own transaction did not order `mv`, `cp`, `put` and `rm`

- **Found by** a model acting as tester. After an `open` in that transaction, `mv` and `cp` transferred the file's earlier value, and the commit overrode a later `put` or `rm`.
- **Cause:** the writer was deferred in the cache's transaction, but those calls go to the target, which was in none.
- **Fix:** a cache has no transaction of its own, and uses its target's.
- **Cost:** the target's refusals apply, such as that of moving a file which the transaction has written.
- **Tests:** `test_cache_transaction_moves_old_value`, `test_cache_saves_files_after_end_transaction`.
