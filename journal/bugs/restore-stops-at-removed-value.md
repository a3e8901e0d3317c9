# A recursive restore stopped at a value without chunks

- **Found by:** A model acting as tester.
- **Symptom:** `restore -r` exited with 3 after restoring 255 of 2,000 keys, on every run.
- **Cause:** A value that its header retained, but whose copy found it removed, was an error of the whole command instead of an
  outcome of one key.
- **Fix:** That key now has the outcome `Purged`. Purges no longer leave this state, but a concurrent or interrupted retention
  pass can.
- **Cost:** None.
- **Tests:** `test_restore_stops_at_removed_value` and `crates/jesper/tests/cli/retention/purge.rs`.
