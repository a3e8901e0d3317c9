# On an overlay, `sync` missed writes through a mapping whose descriptor was closed

- **Found by:** a model acting as tester.
- **Cause:** The lease on the overlay's inode showed no writer, and a write to a dirty page changes no timestamp.
- **Fix:** The `FIEMAP` request for each file on an overlay also writes back its dirty pages, so the next write updates the timestamps.
- **Cost:** Reading a dirty file on an overlay waits for its writeback.
- **Test:** `test_sync_misses_mapping_without_descriptor`.
