# A cached URL wrote to the previous pool

- **Found by:** a model acting as tester.
- **Symptom:** After `$JESPER_CONFIG` changed, a new `fsspec.open` of a cached URL used the first pool.
- **Cause:** fsspec reused the instance of the cache, with its target.
- **Fix:** If the reused target has another config, the resolved path becomes a part of the cache's token.
- **Cost:** The package wraps the `__call__` of fsspec's metaclass. Two pools still must not share an explicit `cache_storage`.
- **Tests:** `test_a_new_cache_uses_the_current_config`.
