# An offline revocation by 0.3.0 missed a rotated key if its generation revoked two keys

- **Found by** a model acting as tester. Release 0.3.0 has it, and [this fix](repeated-offline-revocation-records-nothing.md) brought it back.
- **Cause:** the names that a `lab.toml` of version 2 revokes were inferred again from the fetched membership, by a count that assumes one key per generation.
- **Fix:** the result for the directory's own `pool.updates` stays while none of its generations is published.
- **Remaining, by reading:** the count still decides if `pool.updates` is replaced after the other copy's rotation. Repeating the revocation online covers the key.
- **Test:** `test_version_2_generation_with_two_keys`.
