# After retention, `watch` and `get` called a deleted key purged

- **Found by** a model acting as tester. An older version was still readable.
- **Cause:** an expiry amends the tombstone, which then lists its predecessor as removed, as a purge does.
- **Fix:** only a version's first link can be a purge. `watch` reads that link for every amended header.
- **Cost:** the first pass of `watch` reads one short history per amended key. For `get`, see `get-reports-purge-as-delete.md`.
- **Test:** `test_watch_reports_delete_as_purge`.
