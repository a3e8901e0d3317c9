# A compaction copied damage that parity could repair

- **Found by:** A model acting as tester.
- **Symptom:** A corrupt archive entry, an unrelated purge and a restart quarantined the node's whole directory.
- **Cause:** `read_ranges` copied bytes without parity, and the packed file's parity then covered the corrupt ones.
- **Fix:** Each step compares its bytes with those that parity rebuilds. If they differ, it reads the whole live extent, because a step can start inside a frame.
  A rebuilt frame is copied only if it is intact and the stored one is not.
- **Rejected, by reading:** Copying the result of `repair_bytes`. Parity can be outdated, for example after a power loss that follows a repair, so that could replace intact bytes.
- **Cost:** A step of 512 KiB also reads and checksums the stripes of 1 MiB that it overlaps, on the background thread. A step with damage holds its extent, up to a segment,
  in memory twice. Neither was measured. `disk_read_errors` does not count these repairs.
- **Tests:** `test_compaction_copies_repairable_damage`, `a_compaction_repairs_the_entries_that_it_copies`, `outdated_parity_replaces_no_intact_frame`.
