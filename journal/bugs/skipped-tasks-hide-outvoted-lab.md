# Skipped tasks hid the unconfirmed files of an outvoted lab

- **Found by:** a model that tested release 0.5.0.
- **Symptom:** A job excluded a lab, reported 0 unconfirmed results, and delivered that lab's wrong files for its skipped tasks.
- **Cause:** A skip recorded neither the earlier job nor its worker, and only the job's own receipts were examined.
- **Fix:** A skip records its origin. An exclusion is also recorded for the job's settings, so it reaches earlier skips and later jobs. See [the design](../job-result-integrity.md).
- **Tests:** `test_skipped_tasks_hide_outvoted_lab`.
- **Cost:** A job with skips of release 0.5.0 takes all of them as suspect if it has excluded a lab.
