# 256 declined jobs, or 32 that only one lab could run, stopped the queue

- **Found by:** models that read the code.
- **Symptom:** A small job stayed queued on an idle pool.
- **Cause:** Blocked jobs never left the scheduler's 256 entries. A job whose first run had been admitted never counted as blocked, although no
  second lab could do its rerun.
- **Fix:** At the limit, the job that has waited longest replaces one that has been blocked for 15 s. `job status` says when a job waits for a rerun.
- **Failed attempt:** Counting a job that waits for a rerun as blocked caused a worse stall (`replaced-jobs-exhaust-worker-credit.md`).
- **Second fix:** A job is also blocked after 15 s without an admitted lease, a check or a save. Both causes of that worse stall are removed: results
  that wait for a rerun belong to the scheduler, so a replacement keeps them, and a worker with 256 of them gets no further first run that may need one.
- **Rejected:** Accepting the only capable lab's result would break the promise of `--verify`, so such a job still waits for a second lab.
- **Cost:** A replaced job shows no waiting reason. Each 32 such jobs delay later ones by 15 s.
- **Tests:** `test_declined_jobs_stall_queue`, `test_unverifiable_jobs_stall_queue`, `test_unverifiable_jobs_fill_scheduler`.
