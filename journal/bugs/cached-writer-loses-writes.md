# The private local file of a cached writer lost writes

- **Found by:** a model acting as tester. These were regressions of `cache-breaks-writes.md`, and were never released.
- **Symptom:** In a transaction, an append dropped the earlier writes and a read missed them. A tool that replaced `file.name` saved an empty value.
  Of two overlapping appends, one was lost. A forked child duplicated buffered text.
- **Cause:** Each `CachedWriter` started from the committed value, and uploaded from a buffered descriptor that it opened once.
- **Fix:** Reads, `info`, `a` and `r+` use the transaction's last writer of the path. `r+` joins the cache's transaction. The upload reopens `name`.
  Each write is flushed, and a forked child cannot write.
- **Cost:** `a` and `r+` are refused while the cache has another unsaved writer of the path, except a closed one of the same transaction.
  Each write is a system call, and each read in a transaction scans its entries.
- **Tests:** `python/tests/test_filesystem_chaining.py`.
