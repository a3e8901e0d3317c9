# fsspec's caches hid an outage and saved partial files

- **Found by:** a model acting as tester.
- **Symptom:** Behind `simplecache::` or `filecache::`, `exists` was false during an outage. Behind `simplecache::`, a `with` block that raised replaced the file.
- **Cause:** The caches take every exception for a missing file, and upload on every exit of a block.
- **Fix:** Importing the file system wraps the caches' `exists` and `isfile`, with no change for other targets. `put` discards a cache file whose block has raised.
- **Cost:** Both depend on fsspec's internals.
- **Tests:** `python/tests/test_filesystem_chaining.py`.
