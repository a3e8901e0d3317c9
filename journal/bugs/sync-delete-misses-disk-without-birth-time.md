# `sync --delete` did not see a replaced disk without birth times

- **Found by:** a model acting as tester.
- **Symptom:** It deleted all keys of the first disk, with exit code 0.
- **Cause:** Without a birth time and a link in /dev/disk/by-uuid, both roots had one identity, and only FUSE counted as ambiguous.
- **Fix:** Such a file system is ambiguous too, so an equal file must confirm it.
- **Cost:** Each upload from it lists the prefix up to twice more.
- **Tests:** `test_sync_delete_misses_disk_without_birth_time`.
