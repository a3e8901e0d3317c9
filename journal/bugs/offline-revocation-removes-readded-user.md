# An offline revocation also removed a user who was added again

- **Found by** a model acting as tester.
- **Symptom:** a copy's revocation of alice was published, and the original added her again. The copy's offline revocation of bob then revoked her new key.
- **Cause:** a regression: publication was tested for the whole key ring, so bob's revocation made alice's count as unpublished.
- **Fix and cost:** `lab.toml` [records each revocation](offline-revocation-lost-after-rotation.md), and `pool.updates` is always saved.
- **Test:** `test_offline_revocation_removes_readded_user`.
