# A damaged key ring was signed again

- **Found by:** a model acting as tester.
- **Symptom:** One flipped bit in `lab.toml` made saved values undecryptable.
- **Cause:** Loading verified only the list's signature, and `supersedes` compared only the last generation. By reading, that also let an
  outdated copy drop a merged generation.
- **Fix:** Loading verifies the ring. `supersedes` compares all generations and revoked keys.
- **Cost:** None.
- **Tests:** `tests/regressions/key_rings/test_damaged_lab_file_drops_generation.py`, `crates/jesper-types/src/pool/key_ring/tests.rs`.
