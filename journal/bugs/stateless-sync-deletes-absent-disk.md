# Without state, the second `sync --delete` deleted the keys of an unmounted disk

- **Found by** a model that tested release 0.5.0.
- **How it showed:** The first run refused the deletion, but uploaded a file that a program had written below the mount point. The second run deleted all other keys, with exit code 0.
- **Cause:** Without state, a file that equals its key confirms its directory, and the first run had just created such a pair.
- **Fix:** An upload from a suspect directory has the attribute `unconfirmed-source`, and confirms nothing. A later run that trusts the directory removes it. Uploading nothing from such a directory would lose the new file, and would not cover a first run without `--delete`.
- **Test:** `test_stateless_sync_deletes_absent_disk`.
