# A few seconds of read errors stopped a node, or quarantined its store

- **Found by:** A model acting as tester found the abort. The model that fixed it found the quarantine by reading, and reproduced it.
- **Symptom:** While all reads failed with `EIO`, the node aborted on its spill file, or marked its intact store as damaged.
- **Cause:** The spill file's eight attempts took microseconds. The store took every block that failed twice for a bad sector, so by reading
  a compaction could also replace intact bytes by filler.
- **Fix:** A block counts as bad only if it fails again after another block of its file was read. Otherwise only that operation fails.
  A read of the spill file waits, as it does for a slow disk.
- **Rejected:** Returning the spill file's error. Its callers would take a missing succession for an unsealed shard or a shorter lineage.
- **Cost:** The node answers nothing during that wait, and stops after two minutes. A file without any readable block fails the start
  instead of being quarantined. A file of one block has no other block to test.
- **Tests:** `test_read_error_burst_aborts_node`, `test_read_error_burst_quarantines_node`.
