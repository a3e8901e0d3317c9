# Snapshots embedded an unpublished rotation

- **Found by:** a model acting as tester.
- **Symptom:** A snapshot and a receipt failed for good once the rotation was repeated.
- **Cause:** The lab directory's `pool.updates` held the unpublished list, and a verifier failed on any conflicting list.
- **Fix:** Only `lab.toml` holds an unpublished change. For existing files, a verifier skips a correctly signed list with conflicting root
  keys, so it trusts no further signer.
- **Cost:** None.
- **Tests:** `tests/regressions/key_rings/test_abandoned_rotation_breaks_snapshot.py`, `crates/jesper-client/tests/records/root_keys.rs`.
