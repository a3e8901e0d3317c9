# A restoration brought back a deleted value

- **Found by:** A model acting as tester.
- **Symptom:** After put, delete and put, `restore` made the first value live.
- **Cause:** It selected the last earlier live version and skipped the tombstone.
- **Fix:** It returns to the previous state, so it deletes the key again. Repeated deletes count as one, and the first put of a key is
  still refused.
- **Cost:** That case needs the `delete` permission.
- **Rejected:** A refusal would leave a restoration that cannot be undone.
- **Tests:** `test_restore_does_not_undo_put`, `restore_undoes_a_put_after_a_delete_and_its_own_restoration`.
