# An interrupted retention pass left live versions without chunks

- **Found by:** a model acting as tester.
- **Symptom:** After SIGINT to `gc` and `retention forever`, `history` listed versions as live that no read could return.
- **Cause:** The pass removed a version's chunks before it wrote the expiry.
- **Fix:** The expiry comes first. After an error, the removals in flight finish. Each pass ends by removing the chunks of earlier expiries. A first attempt left those to the daily pass for interrupted purges, and failed the scenario `collect_under_random_faults`.
- **Cost:** A pass over a namespace with a removed version lists all chunks of the lab, and reads the history of its keys with such a version. Not measured.
- **Remaining:** Far above the quota, the writer refuses an expiry that frees less than its header takes. Only then the chunks still go first, because retention could otherwise free nothing.
- **Tests:** `test_interrupted_gc_leaves_live_version_without_chunks`.
  `test_interrupted_gc_above_quota_leaves_unreadable_version` shows the remaining case in 9 of 10 runs, and is expected to fail. A burst of
  concurrent puts takes the lab that far. A later pass expires those versions, unless the period was extended.
- **Rejected by reading, not built:** Exempting such expiries lets a lying owner multiply its usage, because each copies a header. Charging them to the
  replicas' allowance for commits in flight can block the shard's purges, because the writer does not know what remains of it. Prepaying them changes
  every leaf's charge, and so every root hash. Never removing chunks first leaves a lab that lost a tier with purges as its only way to free space.
- **Failed attempt:** The writer accepted every expiry whatever the quota, and the client never removed chunks first. Replicas then charge each expiry to
  their allowance for commits in flight, which is 16 KiB in `expire_versions_far_above_quota`. A variant of that scenario with values of 30 kB and a final purge
  passed 10 of 10 seeds with 20 and 50 keys, 4 with 80 keys, and none with 120 to 300. The inspected failures with 80 and 120 keys were a purge
  that timed out. With more keys the replicas reported full disks, which was not investigated. A blocked purge is worse than this bug, so the change is not kept.
- **Why no variant is safe, by reading:** An expiry of a live key's short manifest always raises its charge. Replicas of 0.4.0 restore the allowance only at a
  restart or below the quota, and no message reports what remains. A fix needs a new rule on the replicas, or manifests that prepay their expiry.
- **Final fix:** [manifests prepay their expiry](../chunk-removal.md), and chunks never go first.
