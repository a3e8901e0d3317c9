# `sync` skipped a value whose purge a loss had undone

- **Found by** a model that tested the clients beside possible losses.
- **How it showed:** Every run reported the file as unchanged, while `get` exited with 6.
- **Cause:** Only losses in `_chunks` made a value suspect. A loss in the shard of the key can bring back a version whose chunks are gone. Snapshots knew that; `sync`, `has_lost_chunk` and the repeated Complete did not.
- **Fix:** All three ask `list_value_losses`, which covers both ranges.
- **Test:** `test_sync_skips_value_after_lost_purge`.
