# Without its state, `sync --delete` deleted the keys of an absent disk

- **Found by:** a model, by reading.
- **Symptom:** It deleted a disk's keys if its mount point was removed, or held another disk with one equal file.
- **Cause:** Only the client's state recorded the mount points.
- **Fix:** An object from a mount point at or below the source has the attribute `volume`: the depth of that mount point, and a hash of its inode and birth
  time. A first run keeps the keys of a missing file's mount point unless the same directory is there, or `--force` is given.
- **Cost:** About 32 bytes per such object. A client without state whose source is a new file system in each run needs `--force`, as one with state does.
- **Limits:** Objects of 0.2.0 lack the attribute. A mount point above the source is not recorded, because every copy on another machine would then be refused.
  Those cases, and roots without a birth time, keep the rule of `sync-delete-without-state`.
- **Tests:** `test_stateless_sync_deletes_removed_mount_point`, `test_stateless_sync_accepts_other_disk_with_equal_file`.
