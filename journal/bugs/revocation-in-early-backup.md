# A revocation in an early backup was never published

- **Found by:** a model acting as tester.
- **Symptom:** `user revoke` succeeded and the key kept working.
- **Cause:** A `lab.toml` from before `lab join` made the session offline.
- **Fix:** With a `pool.toml` beside it, the command continues from the published list. Without one, it says that nothing was published.
- **Cost:** With that `pool.toml`, changes before the pool runs need `--offline`.
- **Tests:** `tests/regressions/key_rings/test_revocation_in_early_backup.py`.
