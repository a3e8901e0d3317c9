# A revocation misses a key that only a minority of labs holds

- **Found by** models acting as testers. Releases 0.3.0 and 0.4.0 have it.
- **Symptom:** eve is revoked. A copy issues her a key with `--offline` and publishes it to two labs. The other four confirm `user revoke eve`, and the key stays valid.
  An offline revocation misses it too, and so does one that follows another `user add eve`.
- **Cause:** no key ring names the key, and the minority's list has the higher version or an unpublished root key rotation.
- **If the quorum's list wins,** nodes refuse the key, but it has the current data keys until the next generation.
- **Failed attempt, in no release:** with a quorum, a repeated revocation skipped 1,000,000 versions, so that its list replaced the minority's. A tester found two regressions, and it is undone:
  - If four labs failed between the survey and the publication, the list stayed at two labs, and later replaced every change that a quorum had confirmed meanwhile. A second check of the quorum only narrows that window.
  - It replaced a `node add` that two labs had confirmed, which left the lab's only node draining.
- **Rejected, not coded:** a generation for every repetition, which [removed other users](repeated-revocation-removes-other-user.md) when it diverged. A safe fix needs the revoked name of each generation in the signed ring.
- **Expected failures:** `test_confirmed_revocation_misses_outage_key`, `test_offline_revocation_misses_outage_key`, `test_revocation_of_readded_user_misses_outage_key`, and
  `a_key_that_reached_a_minority_decrypts_no_later_value` in `crates/jesper/tests/cli/key_rotation.rs`.
- **Tests of the regressions:** `test_failed_revocation_replaces_later_changes`, `test_repeated_revocation_reverts_confirmed_nodes`.

Since release 0.5.0, [reserved versions](../ordered-lab-lists.md) replace these fixes, and close what this page leaves open.
