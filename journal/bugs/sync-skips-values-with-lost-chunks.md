# `sync` did not replace values whose chunks were lost

- **Found by:** a model acting as tester.
- **Symptom:** After an accepted loss, the upload reported them as unchanged, and the download failed.
- **Cause:** It compared only the checksum in the header.
- **Fix:** If a range of `_chunks` has had a possible loss, a large value is compared by its bytes. Its fingerprint covers the ids of the
  losses.
- **Cost:** An upload with a large file asks for the routes of `_chunks`. After each loss, it downloads its large values once.
- **Tests:** `test_sync_skips_values_with_lost_chunks`.
