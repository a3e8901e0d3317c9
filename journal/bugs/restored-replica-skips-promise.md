# A restored replica skipped a true promise

- **Found by:** A model, by reading. The simulator then reproduced it.
- **Symptom:** Two restored replicas saved a write below a term that they had [promised](old-disks-forget-promise.md).
- **Cause:** They ignored a reported promise to an unknown node or incarnation, or far above all others, as a possible lie. Its sender still counted as compared.
- **Fix:** A promise to any incarnation of a known node is restored. A member that reports a higher promise than the restored one does not count, which gives a liar no more than silence does.
  The replica asks it for the membership if the node is unknown.
- **Cost:** In that state the replica waits for the membership, for a higher term, or for a further member.
- **Tests:** The scenarios `restore_two_replicas_without_promise_to_new_incarnation` and `restore_two_replicas_without_distant_promise`. None covers an unknown node.
  The models `old_disks` and `late_promises` already assume this rule.
- **Regression of the first version:** A liar could make the replica send one request per invented incarnation. It now sends one per node: `report_promises_to_invented_incarnations`.
- **Not a bug, by reading:** `list_possible_writers` keeps a retired candidate, so the writers do not count as a compared member. That only delays the replica,
  and is needed: the candidate may have saved a write that the last writer lacks.
