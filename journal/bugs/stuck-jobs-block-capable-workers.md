# Unverifiable jobs stopped a job that two idle labs could run

- **Found by:** a model acting as tester, before any release had the bug.
- **Symptom:** Behind 16 jobs that each fitted only one of two labs, a job that fitted both stayed queued.
- **Cause:** Their results filled the limit of 256 per worker (`declined-jobs-stall-queue.md`), which all jobs shared.
- **Fix:** The limit applies only to jobs with a waiting result of that worker. A resubmission also drops the waiting results of its job;
  that case was found by reading and has no test.
- **Cost:** Each further unverifiable job exceeds the limit by its concurrent first runs, up to the worker's `max_unaccepted_results`.
- **Tests:** `test_stuck_jobs_block_capable_workers`.
