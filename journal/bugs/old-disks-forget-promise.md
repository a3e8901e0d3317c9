# Two old disks forgot a promise

- **Found by:** Two models acting as testers, independently, against the fix of [two rollbacks](two-rollbacks-lose-write.md).
- **Symptom:** Two replicas returned from backups that predate their promise. They saved a write with the former writer, and the candidate's
  unsent term start later replaced it, without any report.
- **Cause:** An unverified replica compared only commits with its peers.
- **Fix:** Before it joins quorums, it promises the highest term that a compared member reports. A [later fix](restored-replica-skips-promise.md)
  covers an unknown writer and a term far above all others.
- **Cost:** A false report causes one needless failover.
- **Tests:** `test_old_disks_forget_promise`, the scenario `restore_two_replicas_without_promise`, and the model `old_disks`.
  That test once blocked the candidate's packets, and with them the confirmations of its promises. It now blocks the promisers' disks, and requires the term start.
  It failed in 3 of 3 runs of release 0.2.0, and in 2 of 4 of a build without this rule.
