# `pool publish` accepted an outdated file

- **Found by:** a model acting as tester, as a lead.
- **Symptom:** The file was accepted while the labs that held the newer change were paused.
- **Cause:** Two labs sufficed both for a publication and for the check, so the sets could be disjoint.
- **Fix:** A change to users or the root key needs a quorum of labs, for the check and for the publication. Any two quorums share two labs.
  A change to nodes still needs two labs, because a pool that has lost most labs recovers through such changes.
- **Cost:** With fewer labs, a revocation still reaches those that run, but its command fails. A rotation is refused.
- **Tests:** `crates/jesper/tests/cli/key_rotation.rs`.
