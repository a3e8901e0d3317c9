# `sync` saved a file in the middle of one long write

- **Found by:** a model acting as tester.
- **Symptom:** The pool kept part old and part new bytes, and every later run reported the file as unchanged.
- **Cause:** A write sets the timestamps when it starts. `InputFile`, which `put` and Python also use, took unchanged timestamps for
  unchanged contents. A download's comparison stored a fingerprint with no check at all.
- **Fix:** If the file may have a writer, `SEEK_DATA` waits for the inode's lock. Direct and remote writes do not hold that lock, so such a
  file is also hashed before and after, and gets no fingerprint, for ten minutes after its last change. Comparisons in both directions use
  the same checks.
- **Cost:** A stalled write delays the reader. A recently changed file is read three times if it is open for writing, belongs to another
  user or is on a file system without leases.
- **Rejected:** Checksums alone miss a writer that is paused. Storing no fingerprint whenever the lease fails would read every file of
  another user in every run.
- **Tests:** `test_sync_saves_torn_file`, `a_write_in_progress_is_never_accepted_in_part`.
