# Clients kept saving values under a dropped data key

- **Found by:** a model acting as tester.
- **Symptom:** After a revocation raced with a root key rotation, 2,070 of 2,163 saved values were undecryptable.
- **Cause:** Nodes took a generation that they did not know for a newer one, so no refusal made the client fetch the new ring.
- **Fix:** Nodes accept only the current generation. A client whose ring is ahead of the writer's retries until its timeout. `lab publish`
  and a recovery from `root.toml` read all headers, and restore each lost generation from its salt and key commitment.
- **Cost:** `lab publish` takes as long as a listing of the lab, plus one history read per rewritten key. It publishes first, and releases
  its lock meanwhile.
- **Tests:** `tests/regressions/key_rings/test_dropped_generation_keeps_saving.py`, `crates/jesper-types/src/pool/key_ring/tests.rs` and
  `crates/jesper/tests/cli/key_rotation.rs`.
