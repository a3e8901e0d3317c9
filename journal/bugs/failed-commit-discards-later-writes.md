# A failed commit made later writes unsaved

- **Found by:** a model acting as tester.
- **Symptom:** With fsspec 2025.3, `pipe` and `put` returned and saved nothing.
- **Cause:** That version stays in the transaction when a commit raises.
- **Fix:** `FileTransaction.complete` ends the transaction before it commits.
- **Cost:** None.
- **Tests:** `test_a_failed_commit_ends_the_transaction`.
