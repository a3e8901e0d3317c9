# `get` called a purged key deleted

- **Found by** a model, from reading the fix in `watch-reports-delete-as-purge.md`. `watch` and `history` said "purged".
- **Cause:** the cancellation of an upload amends the key's latest header. An amended purge then equals a delete whose values have all expired.
- **Fix:** for such a header, `get` reads the version's first link, as `watch` does. Its proof file is unchanged.
- **Cost:** one more read for a `get` of an amended tombstone without retained values. If that read fails, `get` still says "deleted", with the same exit code.
- **Test:** `get_reports_an_amended_tombstone_as_watch_does`, which writes the cancellation through the library.
