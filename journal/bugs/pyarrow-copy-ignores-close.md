# `pyarrow.fs.copy_files` into a missing namespace returned normally

- **Found by:** a model acting as tester.
- **Symptom:** Nothing was saved.
- **Cause:** pyarrow ignores an error of the destination's `close`, also with a mock file system.
- **Fix:** `open` checks the namespace. A failure that only `close` can detect is still hidden by pyarrow.
- **Cost:** One read per namespace and client.
- **Tests:** `test_pyarrow_reports_a_copy_into_a_missing_namespace`.
