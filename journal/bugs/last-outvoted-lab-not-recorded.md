# The lab that exceeded the exclusion limit was not recorded

- **Found by:** A model, by reading the code.
- **Symptom:** The job failed without naming that lab, so `--partial` did not skip its unconfirmed results.
- **Cause:** The scheduler aborted before it wrote the record. An abort also stopped other tasks' writes of such records.
- **Fix:** The job saves all exclusions before its outcome. A later scheduler or submission applies the limit at once, because too
  few labs may remain to verify a task.
- **Cost:** Such a job needs another name to run again.
- **Tests:** `lab_that_exceeds_the_exclusion_limit_is_named_too`.
