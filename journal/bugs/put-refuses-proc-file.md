# `put` refused files in /proc

- **Found by:** a model acting as tester.
- **Symptom:** `put /proc/meminfo` failed with "the file changed while it was read". The fix of `sync-saves-torn-file` introduced it.
- **Cause:** A recently changed file without a lease is hashed before and after the upload, and each read of a generated file differs.
- **Fix:** No checksum for procfs, sysfs or a file of size 0, whose size any write changes.
- **Cost:** One `fstatfs` call per file.
- **Tests:** `test_put_refuses_proc_file`, `a_generated_file_has_no_checksum`.
