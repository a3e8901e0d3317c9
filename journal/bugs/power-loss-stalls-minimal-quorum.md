# After a power loss, a minimal quorum with two unverified stores refuses requests (open)

- **Found by:** The simulator. No process-level test shows it.
- **Symptom:** All nodes lose power, and two labs stay unreachable. Two of a shard's three reachable replicas start with unverified stores, and never promise.
- **Cause:** A store cannot tell a torn last batch from a lost one, and two such stores need a fifth member. The guarantees state that condition,
  but the simulator's `check_minimal_quorums` requires progress without it.
- **Wrong guess:** The [confirmation of promises](late-promise-completes-forgotten-term.md) caused it. Without that rule, seed 4262 failed in the same way.
- **Why it is open:** No fix was built. Counting both stores could lose a saved write, and the checker stays as strict as it was.
- **Reproduction:** `jesper-sim --seed 175` at a39ef2d. Any change of the protocol can move it to other seeds.
- **Test:** The scenario `restart_minimal_quorum_with_two_unverified_stores`, expected to fail. It marks both stores directly, and failed in 8 of 8 seeds.
