# A node with a new disk gave a false "quota exceeded"

- **Found by** a model acting as tester, as the remainder of [an earlier fix](new-disk-forgets-tier.md).
- **Symptom:** before its first poll, or as its lab's only directory node before its recount, the node reported tier 0 and gave puts a final refusal.
- **Cause:** nothing distinguished a lower bound from a known tier.
- **Fix:** a node with a later incarnation, or one that joined after its lab, starts with an unknown tier unless it has the cache file `removal-count`. It then refuses polls, and refuses puts above the
  counted quota as unavailable. A directory node recounts at once. An answered poll ends that state, and so does a recount whose unread requesters cannot raise the tier.
- **Rejected, by reading:** accepting such puts. Replicas would refuse a commit far above the real quota, which blocks the shard's purges too.
- **Cost and limit:** such puts still fail while the deciding receipts are unreadable, now as unavailable, and so do those of a lab that really is above its quota.
  For other labs, the node still enforces [lower bounds](new-disk-lowers-other-labs-tier.md) as a replica and as a worker. A directory node of 0.4.0 still answers polls with its lower bound.
- **Tests:** `test_only_node_forgets_tier` and `test_new_disk_reports_false_quota`, which both fail on 0.4.0.
