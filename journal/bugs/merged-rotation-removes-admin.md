# After a merged rotation, `user rotate admin` failed

- **Found by:** a model acting as tester.
- **Symptom:** The lab had no `admin`, so the recovery from `root.toml` exited with 1.
- **Cause:** An outdated `lab.toml` keeps the revocation of an unpublished rotation, but not its new key. A rotation needed a listed user.
- **Fix:** `user rotate admin` issues an unrestricted key if that user is absent.
- **Cost:** None.
- **Remaining:** Any other user in that state needs `user add`.
- **Tests:** `test_merged_rotation_removes_admin`.
