# One lab made a refused removal take effect

A model that tested 0.5.0 found it. `pool publish` refused the second removal from seven labs. Another lab put that file into its own node's `pool.updates`, and five labs remained.

- **Cause:** only the command checked the order and the conditions, and it sent the certificate to every lab first.
- **Fix:** nodes accept a certificate only with the proof of a quorum's [votes](../confirmed-proposals.md), and check the conditions before they vote. The command checks before it sends anything.
- **Cost:** level 6, and two more round trips. Sponsors must sign `--without-quorum`.
- **Tests:** `test_refused_removal_leaves_five_labs`, the scenarios `publish_competing_removals` and `publish_observed_proposal`, and the model `pool_decisions`.
