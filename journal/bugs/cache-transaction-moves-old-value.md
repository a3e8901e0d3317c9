# Open: a cache's own transaction does not order `mv`, `cp`, `put` and `rm`

- **Found by** a model acting as tester. After an `open` in that transaction, `mv` and `cp` transfer the file's earlier value, and the commit overrides a later `put` or `rm`.
  For `filecache::`, the first is a regression against 0.3.0.
- **Cause, by reading:** the writer is deferred in the cache's transaction, but those calls go to the target, which is in none.
- **Not tried:** entering the target's transaction with the cache's.
- **Test:** `test_cache_transaction_moves_old_value`, which is expected to fail.
