# Jobs that no node could run stopped the queue

- **Found by** a model acting as tester: 32 jobs that needed too much memory kept a small job queued, without a reason.
- **Cause:** a scheduler ran at most 32 jobs, and counted those that only waited.
- **Fix:** a job counts only once a worker admits one of its leases or answers that it is busy.
- **Cost:** each blocked job keeps offering leases, so a scheduler holds at most 256 jobs in all. See also `declined-jobs-stall-queue.md`.
- **Test:** `test_blocked_jobs_stall_queue`.
