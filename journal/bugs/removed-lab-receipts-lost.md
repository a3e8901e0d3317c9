# Tiers depended on a removed lab's decaying shards

- **Found by:** A model acting as tester.
- **Symptom:** After a removal and two node replacements, `jesper tier` failed for good. After five, new nodes computed tier 0
  while old ones kept tier 1.
- **Cause:** Tallies read the receipts of removed labs, whose shards have no writer and never replace a replica.
- **Fix:** Tallies and claims skip removed requesters. A node stores with its tiers how many removals they reflect, and replaces
  them after a further one. In a pool with a removal it confirms each change with the directory node's counts, because that node
  may not know the removal yet.
- **Rejected:** Keeping the credit needs a quorum for the removed lab's shards, and only its own keys could seal a move. Frozen
  counts would differ between nodes.
- **Cost:** A removal can lower the tiers of honest labs, which refuses new writes but deletes nothing. Nodes keep one more cache
  file.
- **Tests:** `test_removed_lab_receipts_lost`, `crates/jesper/tests/cli/jobs/tiers.rs`.
