# `sync --delete` did not see a bind mount

- **Found by:** a model acting as tester.
- **Symptom:** After the unmount, one placeholder file let it delete the mount's keys.
- **Cause:** A mount point was recognized only by a device number that differs from its parent's.
- **Fix:** `STATX_ATTR_MOUNT_ROOT` also counts. A state of 0.2.0 adopts the mount points that it could not record.
- **Cost:** One `statx` call per directory.
- **Tests:** `test_sync_delete_misses_bind_mount`, `a_bind_mount_keeps_its_keys_also_behind_a_link`.
