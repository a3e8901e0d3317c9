# One `EIO` of `open` discarded an intact store

- **Found by** a model that tested 0.5.0. Three replicas restarted, and the first `open` of a parity file failed once in each. All three quarantined their stores, and a saved write was lost.
- **Cause:** `describe_read_error` took every `EIO` for damage, although only `read_with_filler` confirmed any.
- **Fix:** only `is_confirmed_damage`, or a file whose absence `stat` confirms, becomes `StoreError::Damaged`. See [confirmed damage](../confirmed-damage.md).
- **The same mistake elsewhere**, found by the fixing model: a failed read omitted a value from the archive of abandoned writes, replaced a held value by a lost one's zeros in an import,
  made a repair relocate a record, and made a stalled writer give up its incarnation and its tail. A failed write of a damaged shard's archive quarantined the whole store. One `ENOENT` or short read did so too.
- **Cost:** a start or a read fails, and is repeated. A node whose last parity file stays unreadable after a crash does not start until that file is deleted.
- **Tests:** `test_open_error_discards_store`, and the store's `transient_errors.rs`, which fails each call of a start, a purge, a repair, an archive and an import in turn, in bursts of five lengths.
