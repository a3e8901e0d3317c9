# The address of an object listed with `snapshot=` named the current value

- **Found by:** a model that tested 0.5.0.
- **Symptom:** `get_many(info.address for info in list(prefix, snapshot=...))` read later versions.
- **Cause:** The address took the snapshot from the address argument, before the keyword was merged. Readers never took it.
- **Fix:** Every result takes the snapshot that the call has read.
- **Cost:** The `address` of such a result is read-only.
- **Tests:** `test_snapshot_listing_address_reads_current_value`.
