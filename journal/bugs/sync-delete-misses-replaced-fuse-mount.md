# All FUSE mounts had one identity

- **Found by:** a model acting as tester.
- **Symptom:** Another volume at the source deleted every key.
- **Cause:** Their roots have equal inode numbers, no birth time and no UUID.
- **Fix:** The identity includes the type, source and root from `/proc/self/mountinfo`, unless the source is a disk. Some FUSE programs give
  all volumes one source, so a FUSE mount that lacks an uploaded file also needs one file that equals its key. Identities of 0.2.0 are
  converted when they match.
- **Cost:** An upload from FUSE lists the prefix up to twice more. A renamed server needs `--force` once.
- **Tests:** `test_sync_delete_misses_replaced_fuse_mount`.
