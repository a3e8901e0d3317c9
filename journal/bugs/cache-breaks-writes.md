# Behind a cache, writes lost data and reads omitted saved files

- **Found by:** a model acting as tester.
- **Symptom:** Behind `simplecache::` or `filecache::`, a compressed file was not saved, `xb` overwrote a value, and a failed `open_files` block or
  `json.dump` saved a part. In an outage, `on_error="omit"` reported saved files as missing.
- **Cause:** fsspec's local file bypassed the rules of `ObjectWriter`, and the cache's `cat` drops every exception.
- **Fix:** A cache of a pool opens a `CachedWriter`, which is an `ObjectWriter` with a local file. It replaces the cached copy only after the save.
  `cat` omits only missing files.
- **Cost:** The package overrides more methods of fsspec's caches. A writable file behind them can no longer be pickled.
- **Tests:** `python/tests/test_filesystem_chaining.py`.
