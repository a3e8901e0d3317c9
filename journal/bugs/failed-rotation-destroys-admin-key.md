# A failed `user rotate` destroyed the working key

- **Found by** a model acting as tester. Releases 0.3.0 and 0.4.0 have it.
- **Symptom:** with a `root.toml` from before `lab rotate-key`, `user rotate admin --offline` failed, but had overwritten `client.toml` with a key that no list holds.
  That file can be the last one that decrypts the values written since the rotation.
- **Cause:** `issue_user` saved the config before the list was signed and saved. A failed `user add` or `node add` also left a directory, and the node's blocked the repetition.
- **Fix:** a config is written beside its path, and renamed once `lab.toml` holds its key. A command that fails earlier removes what it has created.
  Before `lab join`, the list's hash is saved in `root.toml` before `lab.toml` is replaced, so a failure leaves no list that `lab join` refuses.
- **Cost:** a crash between the two renames leaves the new config at `client.KEY.toml`. The old key works until the publication, and a repeated rotation replaces both.
- **Tests:** `test_failed_rotation_destroys_admin_key`, `test_failed_lab_file_write_destroys_admin_key`.

## `lab rotate-key` replaced a symbolic link

- **Found by** a model acting as tester, by reading. Another reproduced it.
- **Symptom:** `root.toml` linked to a file on another volume. After a rotation that file no longer recovered the lab, and the lab directory held a copy of the secret keys.
- **Cause:** the atomic rename replaced the link.
- **Fix:** the target is replaced. Several lab directories can link to one file, so the command locks the target's directory, and fails if the file has gained a key.
- **Cost:** that directory must be writable for `lab rotate-key` and for changes before `lab join`, and gets a `lab.lock`.
- **Test:** `test_root_rotation_leaves_link_target_outdated`.
