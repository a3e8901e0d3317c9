# A forced seal continued from one stale replica

- **Found by:** A model acting as tester.
- **Symptom:** Four replicas got new disks and copied the shard again while the fifth was down. When that one returned, the shard
  continued from its old state, and 50 of 50 saved keys were gone.
- **Cause:** The candidate asked other nodes for their copies only if no replica remained or the base was lost. Otherwise its seal
  raced with the stale replica's own copy.
- **Fix:** With fewer than three replicas, the candidate waits until a remaining one has the latest verified head of any donor: a
  replica's node with a new disk, a learner or a draining node. Replicas probe those donors too. The rules that validate a seal
  are unchanged.
- **Rejected:** Waiting only for reachable donors loses the same writes if the complete copies are restarting.
- **Cost:** The seal waits for a node with a new disk that is down, until it returns or is retired, or the owner runs `repair
  --force`. A donor that reports a real later head and withholds its values blocks the seal until it is retired. A silent
  learner delays it by 3 s.
- **Tests:** `test_stale_replica_overrides_complete_copies`,
  `crates/jesper-sim/src/scenarios/last_copies.rs`. The scenario `abandon_write_on_intact_disks` relied on the bug, and now cuts
  the holders off from the owner and forces the seal.
