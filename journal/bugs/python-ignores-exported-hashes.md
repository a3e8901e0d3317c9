# Python reported success for a failed repetition of an exported job

- **Found by:** a model that tested release 0.5.0.
- **Symptom:** `wait()` returned `completed` where the command exits with 6.
- **Cause:** The comparison was part of the command.
- **Fix:** Both call `JobClient::require_equal_outputs`. See [the design](../job-result-integrity.md).
- **Tests:** `test_python_ignores_exported_hashes`.
- **Cost:** None.
