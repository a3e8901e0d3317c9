# An offline revocation missed a user who was added offline

- **Found by** a model acting as tester.
- **Symptom:** a copy added eve offline, the original rotated her key, and the copy revoked her offline. After `lab publish` she read a later private value.
- **Cause:** the revoked names came from the users in `pool.updates`, which `pool publish` does not refresh.
- **Fix and cost:** `lab.toml` [records each revocation](offline-revocation-lost-after-rotation.md), and `pool.updates` is always saved.
- **Test:** `test_revocation_misses_user_added_offline`.
