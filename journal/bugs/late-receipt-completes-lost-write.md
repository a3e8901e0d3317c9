# A late receipt saved a write that a restored replica had already lost

- **Found by:** The `late_promises` model. The simulator then reproduced it; no process-level run was tried.
- **Symptom:** The writer and replicas A and B receipt a write. A returns from a backup, and verifies its log with C, D and E. C then receipts the write, which saves it.
  C returns from a backup too, and verifies its log with A, D and E. These four start a term without the write.
- **Cause:** The comparison assumes that a receipted write already has its three other holders. The four receipts were never all true at the same time.
- **Fix:** A receipt comes with a nonce that changes when its signer restarts or answers a replica's comparison. It is late unless the writer knew that nonce when it signed the head.
  A quorum with a late receipt counts once each signer confirms, after all four have arrived, that its running process has receipted the commit (`shard/receipt_set.rs`).
  Replicas that certify without the writer treat every receipt as late. A false nonce only makes the liar's own receipt late.
- **Cost:** Wire version 4, and 8 bytes per receipt. One more round trip, without a disk sync, for the first commit after a seal, a restart or a comparison,
  and for a certificate without the writer. The effect on throughput was not measured.
- **Tests:** The scenario `restore_replica_before_last_receipt` loses the write in 40 of 40 seeds with `--disable confirm-late-receipts`.
  The model passes in all 42 million states, and rejects four mutations of this rule.
- **Wrong guess:** The first scenario used partitions, in which the client's call timed out before the certificate formed.

| Alternative, examined by reading | Why it lost |
|---|---|
| Confirm every quorum | It doubles the latency of each write |
| A comparison ends the term | A liar could end every term, and reads without the owner would wait |
| A restored replica compares with the writer or with all replicas | Four replicas can certify a commit that the writer loses in a crash |
| Receipts list each member's count of restores | The counts must be durable, and be restored themselves |
