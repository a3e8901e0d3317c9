# A cache's own transaction did not order `mv`, `cp`, `put` and `rm`

- **Found by** a model acting as tester. After an `open` in that transaction, `mv` and `cp` transferred the file's earlier value, and the commit overrode a later `put` or `rm`.
- **Cause:** the writer is deferred in the cache's transaction, but those calls go to the target, which is in none.
- **Why 0.3.0 moved the new value:** fsspec's `filecache::` ignores `autocommit`. It uploaded each file at `close` and again at the end,
  so the moved source reappeared, a later `put` was overridden, and an abort undid nothing.
- **Tried and reverted (8f14f87):** every cache used its target's transaction. A second tester found seven regressions: `write_text` was deferred
  and hidden from `read_text` and `pipe_file`, `touch` emptied a new file, `exists` was refused, an abort discarded direct writes, and `blockcache::` lost its order and its abort.
- **Fix:** the target refuses to write, copy, move or delete a key that has a closed file in a cache's transaction. Every other call still runs at once.
- **Siblings, also fixed:**
  - Listings, `read_text`, `size` and `get` of `filecache::` missed its pending files, and so did those of both caches in the target's transaction.
  - A nested transaction and a forked child lost files, and `filecache::` saved an unclosed text file without its buffer. Caches now use the file system's transaction class.
  - A cache's transaction committed before the earlier changes of an enclosing transaction of its target.
  - A refused recursive copy had already copied some files.
  - Overlapping appends through the two spellings of a path lost one of them.
- **Checked by** random sequences of seven calls against the local file system and 0.3.0, with and without caches, transactions, nesting and aborts. Two differences remain in
  the target's transaction: an exclusive write of an existing file can fail at the end instead of in its call, and a second `rm` of an opened file does not raise.
- **Cost:** `cp` and `mv` of a pending file raise behind `filecache::`, as they do without a cache. Each call in a transaction scans its files.
- **Tests:** `test_cache_transaction_moves_old_value`, `python/tests/test_filesystem_chaining.py`.
