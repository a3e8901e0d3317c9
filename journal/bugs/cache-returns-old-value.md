# An fsspec cache returns an old value (open)

- **Found by** a model that fixed the caches. Another reproduced it behind `simplecache::`.
- **Symptom:** a cached read misses a write by a `Client` or another process. With a shared `cache_storage`, it returns another pool's value.
- **Cause:** only a change through fsspec in the same process removes a copy, and a copy's name depends only on its path.
- **No attempt in code.**
- **Tests:** `test_cache_misses_external_write` and `test_shared_cache_storage_mixes_pools`, expected to fail.
