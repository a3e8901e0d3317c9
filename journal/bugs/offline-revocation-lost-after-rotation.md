# An offline revocation in an old copy missed the user's rotated key

- **Found by** a model acting as tester.
- **Symptom:** after `user revoke alice --offline` and `lab publish` in a copy from before `user rotate alice`, she read a later private value.
- **Cause:** an outdated `lab.toml` kept its revocations only by key.
- **Fix:** the adopted list also omits each user whom the file's unpublished key ring revokes and the directory's `pool.updates` still lists.
- **Failed attempt:** the first version lost the name if a command such as `user list` refreshed `pool.updates` in between. Commands now keep the old file until `lab.toml` revokes the present key.
- **Rejected:** a rule on the ring alone. It cannot distinguish a new revocation from an old one of a user who was added again.
- **Cost:** until then, each command fetches the newer updates again.
- **Remaining, by reading:** the name is still lost if a current `pool.updates` is copied into the directory by hand between the two commands. The revocation must then be repeated.
- **Tests:** `an_offline_revocation_in_an_old_copy_covers_a_rotated_key` and `an_offline_revocation_covers_a_rotated_key_after_a_membership_refresh` in `crates/jesper/tests/cli/key_rotation.rs`.
