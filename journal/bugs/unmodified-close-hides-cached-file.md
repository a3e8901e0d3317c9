# An unmodified file behind a cache hid its key or its directory

- **Found by:** a model acting as tester, in the fix of [exit-commit-replaces-later-write](exit-commit-replaces-later-write.md).
- **Symptom:** After an unmodified `r+` file was closed, a concurrent read reported the key as missing. In a transaction of `simplecache::`, `ls` raised `FileNotFoundError`.
- **Cause:** `close` removed the cached copy with the writer's local file. fsspec's `ls` reads the size of the local file of every queued writer.
- **Fix:** `close` keeps the cached copy. `ls` adds only the pending files, each once.
- **Tests:** `test_an_unmodified_file_keeps_the_cached_copy`, `test_a_listing_in_a_cache_transaction_has_each_file_once`.
