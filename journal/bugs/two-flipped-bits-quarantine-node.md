# Two flipped bits in one record cost every lab its copy

- **Found by:** A model acting as tester.
- **Symptom:** After damage to one lab's record header on three nodes, another lab lost a saved write.
- **Cause:** A restart replayed the log as a whole, and quarantined the directory at the first corrupt record.
- **Fix:** The replay marks only that record's shard and its successors. The node archives their readable versions and the corrupt commit,
  drops them, and keeps the other shards under a new incarnation.
- **Rejected:** A checkpoint at SIGTERM does not help after a crash.
- **Cost:** An incarnation covers all shards, so this damage on three members still reports a possible loss for intact ones. Damage to an event
  or a frame header still quarantines the directory.
- **Tests:** `test_two_flipped_bits_quarantine_node`, `a_corrupt_replayed_record_costs_only_its_own_shard`.
