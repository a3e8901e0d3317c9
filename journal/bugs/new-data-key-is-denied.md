# A node that had missed a key ring denied the new data key

- **Found by:** the scenario `restart_owner_after_revocation`, in 4 of 150 seeds. A model traced it.
- **Cause:** A node refused an unknown data key for good before its membership check, which only a queued write started.
- **Fix:** Until that check has ended, the node starts it and answers that it is catching up. That also applies to divergent key rings. 300 of 300 seeds pass.
- **Rejected by reading:** Never denying an unknown key would turn a wrong key into a timeout. `Unavailable` would open the client's circuit breaker for the shard.
- **Limit:** A checked node can still lack a ring that gossip is spreading. The object layer repeats such a write until its timeout, as before.
- **No bug:** `reuse_witnesses_in_second_seal` failed in 53 of 100 seeds, because it forges the writer's receipt, which that node rightly takes for a rollback. It now marks that node as a liar.
