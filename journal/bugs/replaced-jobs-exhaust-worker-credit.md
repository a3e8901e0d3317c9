# After an outage, replaced jobs exhausted the workers' credit

- **Found by:** a model acting as tester.
- **Symptom:** 400 jobs were submitted while one of two capable labs was down. None completed after its return.
- **Cause:** The fix for `declined-jobs-stall-queue.md` counted jobs with unconfirmed results as blocked. Further jobs started and used all
  credit, and a replacement dropped the results that would have settled it.
- **Fix:** That part was undone. The second fix in `declined-jobs-stall-queue.md` restores it, but bounds and keeps those results.
- **Test:** `test_replaced_jobs_exhaust_worker_credit`.
