# A cache returned an overwritten value after threads wrote one key

- **Found by:** a model acting as tester, in 0.4.0.
- **Symptom:** Four threads wrote one key through `simplecache::`. Afterwards the cache returned another value than the pool, for 20 of 40 keys.
  `filecache::` does so too once it has read the key.
- **Cause:** A writer moved its local file into the cache after its commit. A later write or deletion could finish between the two steps.
- **Fix:** The commit and the move are registered as a `CacheRead`, as a download is. If another change of the key ends in that interval,
  other reads ignore the copy, and the writer removes it.
- **Rejected without code:** A lock for each key would need to cover the changes on the I/O thread, finalizers and forks. Never keeping the
  file would cost a download after every write.
- **Cost:** After overlapping changes of a key, its next read downloads it.
- **Tests:** `test_a_change_during_a_cached_commit_leaves_no_stale_copy`, `test_a_cache_returns_the_last_write_of_concurrent_threads`.
  A stress run with four writers, five readers and two caches left a stale copy in 74 of 540 rounds before the fix, and in 0 of 550 after it.
