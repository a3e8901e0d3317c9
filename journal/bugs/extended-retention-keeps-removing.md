# A retention pass continued after its period was extended

- **Found by:** A model acting as tester.
- **Symptom:** A paused `gc` removed 968 old versions after `namespace retention NAME 10y` had returned.
- **Cause:** The period was read once per batch of 1,024 keys, whose duration grows with their data.
- **Fix:** The pass reads the period before it removes each upload, and before each key's expiry. After an extension it expires
  only the versions whose chunks it has already removed.
- **Cost:** One more read per key and per upload, and 128 instead of 1,024 expiries in flight, so a pass over small values is
  slower. Not measured.
- **Attempts:** The removals in flight (128 keys, 32 uploads) still finish. The period and the keys are in different shards, and
  no write can have a condition on another shard.
- **Tests:** `test_extended_retention_keeps_removing`.
