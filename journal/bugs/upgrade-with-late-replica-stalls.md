# Unverified stores needed all six members after an unfinished failover

- **Found by:** A model acting as tester. It was a regression from the fix of [two rollbacks](two-rollbacks-lose-write.md).
- **Symptom:** After an upgrade with one lab late, some shards refused all requests. Once [an upgrade marked no store](upgrade-needs-five-members.md),
  marking all of them still showed it.
- **Cause:** Stopping the pool interrupted a handover. With a later promise to another node, no node of the owner counted as a compared member.
- **Fix:** A replica compares with the last writer and with each node that has a later promise. Together they count as one member.
- **Cost:** None.
- **Tests:** `test_unverified_stores_stall_after_failover`, the scenario `verify_disks_after_unfinished_failover`, and the model `old_disks`.
