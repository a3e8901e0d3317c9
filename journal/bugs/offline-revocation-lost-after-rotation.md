# An offline revocation in an old copy missed the user's rotated key

- **Found by** a model acting as tester.
- **Symptom:** after `user revoke alice --offline` and `lab publish` in a copy from before `user rotate alice`, she read a later private value.
- **Cause:** an outdated `lab.toml` kept its revocations only by key.
- **Fix:** the adopted list also omits each user whom the file's unpublished key ring revokes and the directory's `pool.updates` still lists.
- **Cost:** none.
- **Remaining, by reading:** the name is not revoked if `pool.updates` is refreshed between the two commands, as by `user list`. The ring alone cannot
  distinguish a new revocation from an old one of a user who was added again.
- **Test:** `an_offline_revocation_in_an_old_copy_covers_a_rotated_key` in `crates/jesper/tests/cli/key_rotation.rs`.
