# Offline revocations missed a later key of the user

- **Found by** a model acting as tester. Release 0.3.0 has both cases.
- **First case:** a copy revoked a name offline again, after another copy had added it again. Its stale `pool.updates` made the first revocation look unpublished, so the command recorded nothing.
- **Fix:** every `user revoke` of a known name starts a generation and records the name with it. An online one skips that if no responding lab lists the name ([why](repeated-revocation-removes-other-user.md)). `pool publish` needs a quorum for such a file.
- **Second case:** a `lab.toml` of version 2 has no record, so its names came from the users that `pool.updates` still listed. That failed if `pool.updates` was current, lacked the user, or was written by 0.2.0.
- **Fix:** the names come from the key rings. They are those of the keys that only the file revokes. If the file has more unpublished generations than such keys and root key rotations,
  both copies have revoked some key, and every name that the file has removed counts. The results for the old and the fetched membership are intersected.
- **Cost:** a repeated offline revocation takes one generation of the key ring. Every `lab.toml` with a key ring has version 3, so that nothing is inferred for it.
  A file of version 2 cannot show which key both copies have revoked, so a user who was added again under a name that it has revoked can need `user add`.
- **Remaining, by reading:** release 0.1.0 records nothing about a revocation, so an outdated file of version 1 loses it.
- **Tests:** `test_repeated_offline_revocation_records_nothing`, `test_copied_updates_hide_rotated_key_from_version_2`, and those for `a_lab_file_of_version_2` and repeated revocations in `crates/jesper/tests/cli/key_rotation.rs`.
