# A saved put ended with "permission denied"

- **Found by** a model acting as tester: a write-only user's put exited with 8 after a writer crash, and the key was saved.
- **Cause:** the retry got `AlreadyApplied`, and confirming that needs a read. Only three error variants were converted to "outcome unknown".
- **Fix:** once an attempt may have reached a writer, every error is converted, except a proved conflict, a proved reuse of the request id, and the
  errors that already leave the outcome open. The match is exhaustive, so a new variant must be classified. This also covers, by reading, a failed route lookup after a seal and
  a state directory error after a verified save.
- **Cost:** none. Such a user gets exit code 4, because it cannot prove the save.
- **Tests:** `test_denied_put_applies` and `applied_write_that_its_user_may_not_read_has_an_unknown_outcome`.
