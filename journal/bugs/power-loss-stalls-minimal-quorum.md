# After a power loss, a minimal quorum with two unverified stores refuses requests

- **Found by:** The simulator. No process-level test shows it.
- **Symptom:** All nodes lose power, and two labs stay unreachable. Two of a shard's three reachable replicas start with unverified stores, and never promise.
- **Cause:** A store cannot tell a torn last batch from a lost one, and two such stores need a fifth member. The guarantees state that condition,
  but the simulator's `check_minimal_quorums` requires progress without it.
- **Wrong guess:** The [confirmation of promises](late-promise-completes-forgotten-term.md) caused it. Without that rule, seed 4262 failed in the same way.
- **Why no rule fixes it:** Let the writer and A, B and C restart, with A and B unverified. In another run, A, B, D and E certified a write that C missed,
  and that the writer had not synced. A and B then lost that batch. The four disks and all messages are the same, so progress in the first run loses a saved write in the second.
  Requiring the writer's receipt in each certificate would end reads without the owner, and another node of the owner could still have written with A, B, D and E.
  The checker stays as strict as it was.
- **Reproduction:** `jesper-sim --seed 175` at a39ef2d. Any change of the protocol can move it to other seeds.
- **Test:** The scenario `restart_minimal_quorum_with_two_unverified_stores`, expected to fail. It marks both stores directly, and failed in 8 of 8 seeds.
- **Later:** [Every start is unverified](../unverified-starts.md) since release 0.5.0. The checker follows the stated condition, and `restart_minimal_quorum` requires the refusal.
