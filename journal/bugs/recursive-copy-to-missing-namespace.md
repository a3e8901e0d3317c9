# A recursive copy into a missing namespace returned normally

- **Found by:** a model acting as tester.
- **Symptom:** Nothing was copied, and nothing was raised.
- **Cause:** The refusal was a `FileNotFoundError`, which fsspec takes for a deleted source.
- **Fix:** A copy raises a plain `JesperError` for it.
- **Cost:** None.
- **Tests:** `test_recursive_copy_to_missing_namespace`.
