# Open: a cache's own transaction does not order `mv`, `cp`, `put` and `rm`

- **Found by** a model acting as tester. After an `open` in that transaction, `mv` and `cp` transfer the file's earlier value, and the commit overrides a later `put` or `rm`.
  For `filecache::`, the first is a regression against 0.3.0.
- **Cause, by reading:** the writer is deferred in the cache's transaction, but those calls go to the target, which is in none.
- **Tried and reverted (8f14f87):** every cache used its target's transaction. That fixed both cases, but a second tester found seven regressions: `write_text` was deferred
  and hidden from `read_text` and `pipe_file`, `touch` emptied a new file, `exists` was refused, an abort discarded direct writes, and `blockcache::` lost its order and its abort.
- **Test:** `test_cache_transaction_moves_old_value`, which is expected to fail.
