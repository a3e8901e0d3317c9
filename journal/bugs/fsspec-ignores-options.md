# fsspec ignored `version` and `mode`

- **Found by:** a model acting as tester.
- **Symptom:** `get` and `copy` returned the current version, and `mode="append"` replaced the file.
- **Cause:** The options ended in `**options`.
- **Fix:** `get`, `copy` and `info` apply `version`, and an unknown `mode` is refused.
- **Cost:** None.
- **Tests:** `test_fsspec_ignores_options`.
