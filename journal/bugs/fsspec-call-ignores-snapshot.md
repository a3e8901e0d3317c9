# An fsspec call ignored `snapshot=`

- **Found by:** a model acting as tester, in 0.4.0.
- **Symptom:** `cat(path, snapshot=NAME)`, `open` and `fsspec.open("simplecache::jesper://...", snapshot=NAME)` returned the current value.
  Listings, copies and deletions ignored the keyword too.
- **Cause:** fsspec's methods accept any keyword, and it passes the top-level options of a chained URL only to the first file system.
- **Fix:** A call, and the constructor of a cache, raise `InvalidArgumentError` unless the snapshot is that of the file system.
- **Limit:** Another first file system, such as `zip://`, handles its top-level options itself.
- **Cost:** None.
- **Tests:** `python/tests/test_filesystem_snapshot_option.py`.
