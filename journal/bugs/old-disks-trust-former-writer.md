# Two old disks counted a former writer as verified

- **Found by:** Two models acting as testers, independently, against the fix of [two rollbacks](two-rollbacks-lose-write.md).
- **Symptom:** Two replicas returned from backups that predate a failover, and served a replaced value as current.
- **Cause:** The signer of their last head counted as the last writer unless a replica reported a later promise. Only that signer knew the promise.
- **Fix:** Its own promises count too.
- **Cost:** In that state the shard waits for a fifth member.
- **Tests:** `test_old_disks_trust_former_writer`, the scenario `restore_two_replicas_beside_former_writer`, and the model `old_disks`.
  That test once repeated its set-up after any failed put, and now requires the put. It failed in 3 of 3 runs of release 0.2.0, and in 4 of 4 of a build without this rule.
