# After an outage, replaced jobs exhausted the workers' credit

- **Found by:** a model acting as tester.
- **Symptom:** 400 jobs were submitted while one of two capable labs was down. None completed after its return.
- **Cause:** The fix for `declined-jobs-stall-queue.md` counted jobs with unconfirmed results as blocked. Further jobs started and used all
  credit, and a replacement dropped the results that would have settled it.
- **Fix:** That part is undone. Only a job of which no lease was ever admitted is blocked or replaced.
- **Cost:** 32 jobs that wait for a second lab stop the queue again, until that lab returns or they are cancelled.
- **Test:** `test_replaced_jobs_exhaust_worker_credit`.
