# A replaced auditor failed honest replicas

- **Found by:** `check_upgrade.py --check partial`, once, on an overloaded machine. The pool then reported `failed_audit` for 24 hours.
- **Cause:** Replicas silently ignore a challenge for a sealed shard, and any from a node that is no replica. Silence for 60 s fails an audit.
  1. A challenge survives seals, and it also survived the auditor's own replacement. Normally the auditor soon drops its surplus copy, and the challenge with it.
     In a minority it keeps the copy. In the upgrade, the challenge only had to start in the 0.1 s between a peer's return and the arrival of the seal.
  2. An auditor that had missed the seal kept challenging the old shard. Only directory nodes and the owner's nodes get seals by gossip, and a converged shard sends no probes.
- **Wrong guess:** that the audited replica could not catch up without a quorum. In a simulated upgrade with a growing minority, no audit failed for that reason.
- **Fix:** An auditor that is no replica of the current shard drops its challenge, and a challenge for a sealed shard is answered with its successions.
  The remaining replicas keep their challenges and deadlines, and only their suspicions can replace a node.
- **Reproduction:** Upgrade four nodes with `audit_interval_ms=200ms`, and pause for 80 s. Commit 6abd8f41 fails in the same way.
- **Tests:** The scenarios `replace_auditor_during_audit` (cause 1) and `audit_after_missed_seal` (both). Without the fix, they fail for 8 and 7 of 8 seeds.
