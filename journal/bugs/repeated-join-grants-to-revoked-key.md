# A repeated `lab join` gave a granted namespace to a revoked key

- **Found by:** a model that tested 0.5.0.
- **Symptom:** After a founder repeated `lab join` and published its `lab.toml`, the key ring named a key that the grantee had revoked before the grant.
- **Cause:** The join replaced the directory's membership by the founding one, and signed a ring from it.
- **Fix:** A join keeps what the directory knows of other labs, and `pool publish` [checks the recipients](offline-grant-includes-revoked-user.md).
- **Cost:** None.
- **Tests:** `tests/regressions/revocation/test_grants_to_revoked_keys.py`.
