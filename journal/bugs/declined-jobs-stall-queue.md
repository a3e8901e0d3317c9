# 256 declined jobs, or 32 that only one lab could run, stopped the queue

The case of 32 jobs is open.

- **Found by:** models that read the code.
- **Symptom:** A small job stayed queued on an idle pool.
- **Cause:** Blocked jobs never left the scheduler's 256 entries. A job whose first run had been admitted never counted as blocked, although no
  second lab could do its rerun.
- **Fix:** At the limit, the job that has waited longest replaces one that has been blocked for 15 s. `job status` says when a job waits for a rerun.
- **Failed attempt:** Counting a job that waits for a rerun as blocked caused a worse stall (`replaced-jobs-exhaust-worker-credit.md`).
- **Rejected:** Accepting the only capable lab's result would break the promise of `--verify`, so such a job still waits for a second lab.
- **Cost:** A replaced job shows no waiting reason.
- **Tests:** `test_declined_jobs_stall_queue`, and `test_unverifiable_jobs_stall_queue`, which is expected to fail.
