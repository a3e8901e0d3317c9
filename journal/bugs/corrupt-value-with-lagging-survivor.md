# A corrupt value stopped its range if two replicas remained

- **Found by:** A model acting as tester. The [fix for a single remaining replica](corrupt-value-blocks-last-copy.md) did not cover it.
- **Symptom:** Three replicas lost their disks. One old value was corrupt on both others, or on one while the other had missed it. The range stayed without a quorum.
- **Cause:** Zeros could replace a value only after a forced seal with one promise. A lagging replica must even catch up before that seal, to receipt it.
- **Fix:** A receiver accepts zeros for a value once each remaining replica of a forced seal with one or two promises has sent them for that link. Until then it
  keeps its progress and asks the next source. Before the seal, only the other remaining replica accepts them, and only after the required donors have reported,
  while no other node reports a later copy.
- **Rejected:** Accepting zeros from either of two replicas would let one liar leave the new replicas without a value that the honest one holds.
- **Cost:** A changed rule in wire version 4, and two more fetches per page with a lost value. A shard remembers 4,096 such values per source, so more still block the repair.
  Until the key is purged, a new replica needs both of those nodes (by reading).
- **Tests:** `test_corrupt_value_with_lagging_survivor`, `test_corrupt_value_blocks_last_two_copies`, and the scenarios `corrupt_value_on_last_two_copies`,
  `corrupt_value_beside_lagging_replica` and `omit_value_on_one_of_last_two_copies`, 300 seeds each.
