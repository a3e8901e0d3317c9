# Behind a cache, zarr writes undid earlier writes

- **Found by:** a model acting as tester.
- **Symptom:** Four writes to one chunk saved `[1, 0, 0, 4]`. Reads after `mv` or `rm` returned the old value.
- **Cause:** A cache forwards most changes to its target, and keeps its copy.
- **Fix:** Each change through fsspec removes the key's copies from all caches of the process. A concurrent read removes its own download,
  and reads the pool if its copy has disappeared. In the target's transaction, a cached read of a changed key raises, as an uncached one does.
- **Failed attempt:** A wrapper of the cache's `__init__` missed the first cache, whose `__init__` imports the package.
- **Cost:** Six file lookups per change and live cache. A path from `open_local` disappears when its key changes, unless that cache's `open` writes it.
- **Tests:** `test_zarr_keeps_earlier_writes`, `test_a_change_removes_the_cached_copies`, `test_a_write_during_a_read_leaves_no_stale_copy`.
