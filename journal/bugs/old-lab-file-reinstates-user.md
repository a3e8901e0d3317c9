# An old lab directory reinstated a user whom 0.1.0 had revoked (K59)

- **Found by:** a model, by reading, and reproduced on a pool that ran 0.1.0 and then 0.3.0.
- **Symptom:** a backup from before the revocation had two offline changes. After the upgrade, `pool publish` and `lab publish` each made the revoked key valid.
- **Cause:** 0.1.0 wrote neither key rings nor ancestors, and a file without ancestors counted as a successor of any lower version.
- **Fix:** while a lab has no key ring, commands refuse a file that cannot show its descent from the published list and has a user whom that list lacks.
- **Cost:** a user whom 0.1.0 has added offline looks the same, and needs `pool publish --force`. So can any change, if the lab directory has adopted a list that no reachable node holds.
- **Test:** `a_lab_file_of_version_1_reinstates_no_revoked_user` in `crates/jesper/tests/cli/key_rotation.rs`.
