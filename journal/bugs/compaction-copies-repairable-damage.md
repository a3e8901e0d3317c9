# A compaction copies damage that parity could repair (open)

- **Found by** a model acting as tester. A corrupt archive entry, an unrelated purge and a restart quarantine the node's whole directory.
- **Cause:** `read_ranges` copies bytes without parity, and the packed file's parity then covers the corrupt ones.
- **Rejected, by reading:** calling `repair_bytes` there. Parity can be outdated, for example after a power loss that follows a repair, so a rebuilt block counts only
  if its frame is then valid. A compaction parses no frame, so it could replace intact bytes with outdated ones. A fix must check frames across the steps of a copy.
- **Test:** `test_compaction_copies_repairable_damage`, an expected failure.
