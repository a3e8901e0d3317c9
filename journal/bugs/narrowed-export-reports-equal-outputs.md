# A job file with a narrowed `array` reported that all outputs were equal

- **Found by:** a model that tested release 0.5.0.
- **Symptom:** Two tasks of the manifest were never compared.
- **Cause:** Only the new job's tasks were examined.
- **Fix:** Without `--array`, the job must have exactly the manifest's tasks. With it, the message counts the omitted ones. See [the design](../job-result-integrity.md).
- **Tests:** `test_narrowed_export_reports_equal_outputs`.
- **Cost:** None.
