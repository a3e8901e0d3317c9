# A resubmission restored an outvoted lab's files over verified ones

- **Found by:** a model that tested release 0.5.0.
- **Symptom:** Repeating the command of a job with `--verify 10%` brought back wrong values, with exit code 0.
- **Cause:** The restoration did not ask for the job's suspect tasks.
- **Fix:** It omits them, and so does the save of an accepted archive by a later scheduler. See [the design](../job-result-integrity.md).
- **Tests:** `test_resubmission_restores_outvoted_files`.
- **Cost:** Two listings per resubmission.
