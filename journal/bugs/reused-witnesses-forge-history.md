# Reused witnesses forged a history

- **Found by:** a model acting as tester.
- **Symptom:** After one `repair --force`, the owner alone made proofs of values that were never saved.
- **Cause:** A witness names only the sealed shard. A page at the successor's base was checked against a tree root that only the owner had signed.
- **Fix:** A proof at the base of a seal without a replica's receipt is rejected. Later heads are safe from invented records, because replicas
  accept no state transfer from the owner. Every statement after a possible loss says so, because versions repeat there.
- **Running nodes:** in the simulator, a second seal with the same witnesses and a higher counter superseded the first. Both sides now stop
  (scenario `reuse_witnesses_in_second_seal`). The models have no witnesses, and the rule only stops more nodes.
- **Still open, by reading:** an owner that kept a later set of witnesses can supersede the first seal with an empty range, as a possible loss.
  Nodes cannot tell that from an honest second seal. A fix needs a majority of directory nodes that durably accept one seal.
- **Cost:** the proof of a stale read at such a base does not verify. No format changes.
- **Rejected:** witnesses that sign the seal. They hold no copy, so they would sign a first seal with an invented tree too, and the
  witnesses of stored seals must stay valid.
- **Tests:** `test_reused_witnesses_forge_history` and `base_of_a_forced_seal_needs_a_replica_and_reports_the_loss`.
