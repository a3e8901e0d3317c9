# A version that expired during a read became a fill value

- **Found by:** a model acting as tester.
- **Symptom:** zarr returned zeros for a chunk that always had a value.
- **Cause:** A removed chunk of the opened version was reported as a missing key.
- **Fix:** The read checks the key again, and fails with `VersionRemoved` (exit code 4, `UnavailableError`) if it has a value. A
  purged key stays missing.
- **Cost:** One read on that error path.
- **Tests:** `test_expired_version_becomes_fill_value`, `test_a_removed_version_of_a_live_key_is_not_missing`.
