# An old `pool.updates` blocked an offline publication

- **Found by** a model acting as tester.
- **Symptom:** after an offline revocation in an old copy and `user list`, offline commands did not know a published user, and `pool publish` refused the file.
- **Cause:** a regression: commands did not save the fetched membership, because only the old one showed the revoked name.
- **Fix and cost:** `lab.toml` [records each revocation](offline-revocation-lost-after-rotation.md), and `pool.updates` is always saved.
- **Test:** `test_kept_updates_block_offline_publication`.
