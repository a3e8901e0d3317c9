# Two disks that were formatted in one second counted as one

- **Found by** a model that tested release 0.5.0.
- **How it showed:** In a container without `/dev/disk/by-uuid`, `sync --delete` on the second disk deleted the keys of the first.
- **Cause:** Any birth time of the root counted as unique, but mkfs.ext4 and mkfs.btrfs store whole seconds.
- **Fix:** Such a disk is ambiguous, so an equal file must confirm it. That costs a second listing in each run, and `--force` if every file of the source was replaced.
- **Test:** `test_sync_delete_equal_birth_times`.
