# One corrupt value on the last copy stopped its whole range

- **Found by:** A model acting as tester.
- **Symptom:** Four replicas lost their disks, and one old version on the fifth was corrupt. No new replica finished its copy, so `accept-loss`,
  purges and writes all lacked a quorum.
- **Cause:** A transfer needed every retained value.
- **Fix:** The only remaining replica of a forced seal may send zeros for a corrupt value from before that seal. Receivers derive this
  from the lineage, and store an entry that reads as a corrupt value, so any copy that turns up still repairs it. An auditor that lacks a value
  blames no peer for it.
- **Rejected:** Accepting that from any source would let one liar leave a new replica without its values.
- **Cost:** Log entry kind 9. That one replica can omit those values later too, until scrubbing fetches them.
- **Open:** Until the key is purged, only that node can supply a new replica (by reading). [Two remaining replicas](corrupt-value-with-lagging-survivor.md)
  needed a further fix.
- **Tests:** `test_corrupt_value_blocks_last_copy`, `a_lost_value_is_transferred_only_if_both_sides_allow_it_and_stays_repairable`.
