# An offline revocation in an old copy missed the user's rotated key

- **Found by** a model acting as tester.
- **Symptom:** after `user revoke alice --offline` and `lab publish` in a copy from before `user rotate alice`, she read a later private value.
- **Cause:** an outdated `lab.toml` kept its revocations only by key.
- **Fix:** `lab.toml` records each revoked name with the generation that the revocation starts. An adopted or merged list omits the name unless the published list's ring has that generation.
- **Failed attempts:** the first version derived the names from `pool.updates`, and lost them when `user list` refreshed it. The second kept the old file. Between them they had three bugs:
  [a missed user](revocation-misses-user-added-offline.md), [a wrongly revoked one](offline-revocation-removes-readded-user.md) and [a refused publication](kept-updates-block-offline-publication.md).
- **Rejected:** a rule on the ring alone. It cannot distinguish a new revocation from an old one of a user who was added again.
- **Cost:** version 3 of `lab.toml`, if it has a key ring.
- **Later:** [a repeated revocation, and files of version 2](repeated-offline-revocation-records-nothing.md).
- **Tests:** `test_copied_updates_hide_rotated_key` and `test_version_2_revocation_covers_rotated_key`; `an_offline_revocation_in_an_old_copy_covers_a_rotated_key` and `an_offline_revocation_covers_a_rotated_key_after_a_membership_refresh` in `crates/jesper/tests/cli/key_rotation.rs`.
