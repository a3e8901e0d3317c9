# A lying replica left its shard before its audit failed

- **Found by** CI: `test_audits_replace_a_replica_that_drops_values` failed in 3 of 114 runs, because the liar was gone and no `failed_audit` existed.
- **Cause:** the liar's own balancer moved the replica to its lab's other node, and a move dropped the pending challenges. The balancer moves small shards only
  while the machine has spare CPU time, so the move comes at any time: in one kept run, after 48 s of denied values, 12 s before the audit would have failed.
- **Fix:** an auditor whose challenge stays unanswered asks the other replicas to repeat it. A replica with an unanswered challenge approves no move of that node within its lab,
  unless the move is a repair or drain. After a drain, the challenge and its deadline pass to the lab's new replica.
- **Wrong guesses:** passing the challenge on is not enough, because an honest second node answers it. Withholding the approval without the repetition left
  three approvers in some seeds. Blocking drains too would trap an honest replica with a full disk.
- **What no fix can cover:** the balancer can also move the replica before the liar has dropped a value, or before a sample has hit one. No audit can fail then, so the test's assumption was wrong too.
  It now gives the replicas' labs one node each, and keeps its timing, workload and assertions. A model that checked this change found that it no longer reaches the move,
  so `test_a_liar_cannot_move_to_its_honest_sibling_before_its_audit_fails` keeps the two-node layout, with the sibling down until the challenges are pending.
- **Cost:** an unanswered challenge causes three more. A replica that needs longer than `repair_grace_ms` to catch up can therefore fail all its audits after one such period instead of two.
- **Tests:** the scenarios `move_before_audit_fails` and `drain_before_audit_fails`, 200 of 200 seeds each.
