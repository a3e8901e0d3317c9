# `--export` did not override a variable in a WASI task

- **Found by:** A model acting as tester.
- **Symptom:** The task computed with the job file's value.
- **Cause:** The module got both entries, and `getenv` returns the first.
- **Fix:** The worker keeps only the last value of each name, for both sandboxes and for validators.
- **Cost:** None.
- **Tests:** `test_wasi_export_override_ignored`.
