# The last surviving replica deleted saved writes

- **Found by:** A model acting as tester.
- **Symptom:** A replica crashed 3 s after three saved writes, and missed a failover and a split. The other four lost their disks. The repair
  continued from the survivor without those writes.
- **Cause:** A node that lacked a seal kept its tail only if that was in the seal's term, because it had no certificate for anything else.
- **Fix:** It also keeps the tail of an earlier term as its ancestor state. Other nodes accept that head only once the base's holders are
  permanently removed, and never with values from the owner. A forced seal in the same shard has always adopted such tails.
  If a later term has abandoned the tail, the next transfer starts from an empty state, and replaces the copy when it is complete.
- **Rejected:** Storing each certificate at once leaves the writes whose certificate has not arrived. Discarding the copy after a failed
  transfer would let one lying source destroy it.
- **Cost:** An abandoned tail causes a whole transfer. The replaced copy is freed like a dropped shard, not erased. Evidence of a fork in the
  kept term [also discarded the copy](fork-discards-last-copy.md). The model has one ancestor head, so only the simulator checks this rule.
- **Tests:** `test_survivor_discards_saved_writes`, and the scenarios `keep_uncertified_tail_through_split` and `replace_abandoned_tail_after_split`.
