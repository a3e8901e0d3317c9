# Past reboots made a move stop a shard

- **Found by:** A model acting as tester. It was a regression from [marking rebooted stores](block-snapshots-lose-write.md).
- **Symptom:** Two replicas were down, and one seal moved two others to nodes that had rebooted long before. The shard then refused all requests.
- **Cause:** Such a node [verifies every shard that it joins](second-restart-forgets-old-disk.md), and began only after the seal, when just two running members were verified.
- **Fix:** A learner asks the old replicas for their last counters. If three verified ones lack the seal, it had no certificate when the learner's process started.
  No earlier process has then signed anything in the successor, so the learner joins it as verified. Forced seals are excepted.
- **Rejected:** Removing the store's mark. A node cannot list the shards that an old disk lacks.
- **Limit:** The writer does not wait for those answers. A learner that does not reach three replicas before the seal verifies the successor as before. So did one that [restarted](restarted-learners-stall-moved-shard.md).
- **Cost:** Five requests and answers per such learner. A member now answers that request from any node, as it does a probe.
- **Tests:** The scenarios `move_two_replicas_to_rebooted_nodes` and `restore_two_learners_after_move`, 400 seeds each. The model `old_disks` rejects two replicas,
  and unverified ones. It also passed with a failover, which takes two minutes and is not in CI.
