# One lab's padded key rings hid other labs' revocations

- **Found by:** a model that tested 0.5.0.
- **Symptom:** A lab gave each node four different key rings of 1 MiB. A restarted node of another lab never learned of a revocation, and the liar's removal could not be published.
- **Cause:** A response listed the labs in a fixed order and ended at 4 MiB. A requester passed a lab only by reaching the same state, which divergent rings or rotations prevent.
- **Fix:** The writer's membership check asks only for its own lab. A response that does not fit puts the largest labs last. A client repeats a fruitless request
  without the lab that fills it, and a node omits that lab for up to 30 rounds after 2 MiB from one peer without effect.
  Keeping the four highest rings, so that they converge, was rejected: different rotations never converge.
- **Cost:** While such a lab exists, a client's refresh transfers up to two responses of 4 MiB from each of six labs.
- **Tests:** `padded_key_rings_hide_no_other_labs_revocation` in `crates/jesper-protocol/src/gossip/tests.rs`, `crates/jesper-client/tests/records/padded_updates.rs`.
