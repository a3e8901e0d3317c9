# Repeating some tasks of an exported job reported a false difference

- **Found by:** a model that tested release 0.5.0.
- **Symptom:** `--array 1` gave exit code 6 for a task that reads `JESPER_TASK_COUNT`.
- **Cause:** The subset became the array that the tasks saw.
- **Fix:** The specification carries the exported array in a variable, which the scheduler moves into the lease's existing `pinned_array`. See [the design](../job-result-integrity.md).
- **Tests:** `test_export_subset_reports_false_mismatch`.
- **Cost:** Such a job has another id than in release 0.5.0.
