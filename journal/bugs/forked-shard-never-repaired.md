# A forked shard was never repaired

- **Found by:** A model acting as tester.
- **Symptom:** Its copies fell from five to none as replicas were retired, and a drain of one of its replicas never ended.
- **Cause:** Only a writer plans a move, and a stopped shard has none. Replicas invited learners only while the last writer was
  down, and learners invited nobody.
- **Fix:** Replicas of a stopped shard invite learners in place of failed and draining ones. Once fewer than three replicas
  remain, every holder does. A drain counts those learners, and a stale read asks them in place of retired replicas.
- **Rejected:** A move's seal on a stopped shard would have to select a branch, which only the owner may do.
- **Cost:** Learners join no quorum and hold only certified commits. With two replicas retired, tallies can report the shard as
  unread until its owner resumes it or is removed, and the resumption can be a possible loss.
- **Tests:** `test_forked_shard_never_repaired`, `crates/jesper-sim/src/scenarios/last_copies.rs`,
  `crates/jesper/src/commands/node_drain/copies.rs`.
