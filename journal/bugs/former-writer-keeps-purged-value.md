# A writer that missed a purge kept the value

- **Found by:** A model acting as tester.
- **Symptom:** A writer that was down for 11 minutes still had a purged value in its files after its return.
- **Cause:** An index transfer omits old links, so the new chain replaced the old one, whose values were freed but not erased. No
  later purge could reach them either.
- **Fix:** A transfer erases the values of every chain that it replaces.
- **Cost:** After such a transfer, the node compacts the segments that still hold those values.
- **Tests:** `test_former_writer_keeps_purged_value` and
  `crates/jesper-store/tests/store/reclaiming.rs`.
