# `on_error="omit"` hid an outage

- **Found by:** a model acting as tester.
- **Symptom:** `cat` and a mapper's `getitems` returned no values.
- **Cause:** fsspec omits every exception.
- **Fix:** Only missing files are omitted, and any other error is raised.
- **Cost:** None.
- **Tests:** `test_only_a_missing_file_is_omitted`.
