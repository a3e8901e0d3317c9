# A late promise completed a term that two restored replicas had forgotten

- **Found by:** A model acting as tester. The [restoration of promises](old-disks-forget-promise.md) was incomplete.
- **Symptom:** Three replicas promised a term. Two of them returned from backups and saved a write with the former writer. A fourth then promised,
  and the new term silently dropped that write.
- **Cause:** A restored replica is certain to learn only of a term that already has its quorum. The candidate counted promises that never existed at the same time.
- **Fix:** After its latest promise, the candidate requests the log state of each replica that has promised. A promise counts only if the replica still
  holds it, and has no later commit that the candidate lacks. A rollback after that answer meets a term with its quorum.
- **Rejected:** Confirming only in campaigns longer than 1 s, because safety would depend on a clock.
- **Cost:** One more round trip per campaign, without a disk sync. A replica that fails between its promise and its confirmation does not count.
- **Tests:** `test_late_promise_completes_forgotten_term`, and the scenario `restore_two_replicas_during_campaign`.
- **Model:** `late_promises` rejects four mutations of this rule. It also found a [late receipt](late-receipt-completes-lost-write.md)
  and a [restored former writer](restored-writer-forgets-promise.md).
