# A run with `--exclude` forgot a mount point

- **Found by** a model that tested release 0.5.0.
- **How it showed:** After one `sync --delete --exclude disk/`, a full `sync --delete` removed all keys of that disk while it was unmounted.
- **Cause:** A successful run with `--delete` replaced the recorded sources by its own, as if no other key remained. Excluded keys do remain. A first run with an exclusion never learned the mount point at all.
- **Fix:** The record keeps each mount point and unconfirmed directory that can hold an excluded key, and a first run records the mount points that excluded objects name. Keeping the whole old record would have needed `--force` for ever beside one excluded key.
- **Test:** `test_sync_exclude_forgets_mount_point`, with state, without it, and with `--force`.
