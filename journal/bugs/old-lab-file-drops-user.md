# A lab file of 0.1.0 removed a published user

- **Found by** a model acting as tester: a backup with two offline changes was published after the upgrade, and a user whom the original had added became invalid.
- **Cause:** [the check of a file with unknown ancestry](old-lab-file-reinstates-user.md) covered only the users that it adds.
- **Fix:** it also covers the published users that the file lacks, unless its key ring revokes them.
- **Cost:** a revocation that 0.1.0 has signed offline looks the same, and needs `pool publish --force`.
- **Test:** `a_lab_file_of_version_1_removes_no_published_user` in `crates/jesper/tests/cli/key_rotation.rs`.
