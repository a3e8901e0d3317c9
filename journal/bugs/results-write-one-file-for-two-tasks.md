# `job results -o` wrote one file for the inputs `a/b` and `a//b`

- **Found by:** a model that tested release 0.5.0.
- **Symptom:** One result was missing, with exit code 0.
- **Cause:** Both keys have one local path.
- **Fix:** Such a job is refused. A download also refuses two files with one path. See [the design](../job-result-integrity.md).
- **Tests:** `test_results_write_one_file_for_two_tasks`.
- **Cost:** None.
