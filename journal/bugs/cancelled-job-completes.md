# A job became `completed` after `job cancel` had printed `cancelled`

- **Found by:** a model that tested release 0.5.0.
- **Symptom:** If the scheduler missed the notification, up to 11 of 12 cancelled jobs completed, and their successors ran.
- **Cause:** The cancellation deleted the queue record, and the outcome was conditional only on the summary.
- **Fix:** The cancellation is itself an outcome, written on the same condition. See [the design](../job-result-integrity.md).
- **Tests:** `test_cancelled_job_completes`, `test_interrupted_cancellation_is_final`.
- **Cost:** Release 0.5.0 shows such a job as failed.
