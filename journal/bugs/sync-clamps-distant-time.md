# `sync` changed a time after the year 2554

- **Found by:** a model acting as tester.
- **Symptom:** A file of the year 9999 arrived with 2554.
- **Cause:** The nanoseconds were limited to 64 bits.
- **Fix:** The limit is the range of `SystemTime`.
- **Cost:** None.
- **Tests:** `test_sync_clamps_distant_time`.
