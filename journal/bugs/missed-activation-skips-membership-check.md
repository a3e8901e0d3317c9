# A writer that had missed the activation accepted a revoked key

- **Found by:** a model that reviewed the fixes for 0.6.0.
- **Symptom:** A node was cut off during `pool activate 6` and a later `user revoke`, which exited with 0. The revoked user then overwrote a shared value at that node, and the write took effect after the partition.
- **Cause:** The command relied on the silent node's membership checks because level 6 was active. The node made them for every write only once it knew of that level.
- **Fix:** A node of 0.6.0 checks at every level. Before level 6 it uses the gossip messages with which private values were checked.
- **Cost:** The renewals, and the second round trip after an idle minute, also apply to shared values at level 5.
- **Still open:** A silent node that still runs 0.5.0 makes no such check, and no other node can tell which release it runs. It has no test, because the regression tests have no binary of 0.5.0.
  At level 5 an answer also has no id, so one that was in flight when a node paused can count as new.
- **Test:** the scenario `revoke_user_of_writer_at_level_5`.
