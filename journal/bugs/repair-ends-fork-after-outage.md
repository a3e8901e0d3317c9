# `repair --force` ends a fork if its probe times out

- **Found by:** A model, as the tester of [the fixes to the recovery commands](recovery-commands-misread-errors.md). Release 0.4.0 has the bug too.
- **Symptom:** A forked shard's six members pause for 16 s while `repair --force --timeout 10s` runs. The command exits with 0 and names no fork.
  The shard then serves requests, although the signer is not retired. Only `evidence resume` may end a fork.
- **Cause:** `commands/repair.rs` counts a shard whose probe times out as unavailable. It then sends the same request as `evidence resume --force`, and retries it until the members return.
  By reading, that request can also select a branch.
- **Fix:** `repair` sends its own policy, `Repair`. It never raises the term's era or selects a branch, and a node that knows the fork refuses it.
  Evidence that arrives after its seal is of the same era, so it stops the successor. No rule for seals changes, so the models do not either.
- **Tests:** `test_repair_ends_fork_after_outage`, and the scenarios `repair_forked_shard` and `repair_lost_copies_of_forked_shard`. Each scenario fails in 20 of 20 seeds if `Repair` acts as `Forced`.
- **A wrong first scenario:** it addressed the shard whose replicas were destroyed. That one is sealed without an operator, and only its successor waits for the repair.
