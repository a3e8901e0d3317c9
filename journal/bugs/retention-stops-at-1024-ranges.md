# Retention silently stopped for a key with over 1,024 pinned versions

- **Found by:** A model acting as tester.
- **Symptom:** With 1,030 snapshots that each pin every second version of a key, `gc` removed nothing and exited with 0.
- **Cause:** A header lists at most 1,024 removed ranges. The writer refused the whole expiry, and the pass took that for a
  concurrent removal, after it had removed the versions' chunks.
- **Fix:** **Partial.** The pass selects the runs that fit, those next to a removed range first, and touches no chunk of the
  others. `gc` reports the rest with exit code 1, and a node logs it. Those versions stay until snapshots are deleted.
- **Cost:** None.
- **Attempts:** A higher limit was considered and not built: it only moves the bound, and every later header of the key copies 16
  bytes per range and is charged for them for ever. No limit needs another header format.
- **Tests:** `test_retention_stops_at_1024_ranges` and the unit test in
  `crates/jesper-client/src/maintenance/retention.rs`.
