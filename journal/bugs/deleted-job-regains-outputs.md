# A paused scheduler saved outputs of a deleted job

- **Found by:** A model acting as tester.
- **Symptom:** Readable outputs appeared after `job delete`, and stayed.
- **Cause:** The scheduler never checked for a deletion after its writes.
- **Fix:** A scheduler that stops running a job checks at once, after 2 s and after another minute, and purges the results of a deleted
  one. If its node dies in between, a repeated `job delete` removes them.
- **Cost:** Three reads per scheduled job.
- **Rejected:** A check after each output costs a read per task, and is dropped with the task.
- **Tests:** `test_deleted_job_regains_outputs`.
