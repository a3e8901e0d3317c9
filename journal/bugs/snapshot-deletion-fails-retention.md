# A `snapshot delete` during a retention pass failed the pass

- **Found by:** a model acting as tester, by reading.
- **Symptom:** `gc` could report the snapshot as damaged or missing.
- **Cause:** The pass lists the snapshots first and reads them later, and took removed chunks for lost ones.
- **Fix:** After a failed read, it reads the header of the snapshot and ignores a deleted one. Versions that an unread block could list wait for the next pass.
- **Cost:** One read after such a failure.
- **Tests:** `a_snapshot_deleted_during_a_retention_pass_is_no_error`.
