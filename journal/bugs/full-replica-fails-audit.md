# A full replica failed audits

- **Found by** a model acting as tester: an honest node was accused of losing values that it never receipted, and lost all its shards permanently.
- **Cause:** auditors sample at their own head, and every overdue challenge was a failed audit.
- **Fix:** if the replica has reported a full disk and a log that ends before the unanswered records, the challenge ends in a suspicion for that shard only. The replica is replaced as an unreachable one is, and can return. Dropping the challenge would have left the shard with four copies.
- **Cost:** a liar that claims a full disk is replaced without a failed audit, as one that stays silent is.
- **Test:** `test_full_replica_fails_audit`.
