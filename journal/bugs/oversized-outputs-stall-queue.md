# 32 jobs that wait for the scheduler's disk space stop the queue

- **Found by:** a model acting as tester.
- **Symptom:** With 1 MiB free and 32 jobs with outputs of 2 MiB, a job without output stays queued, with no waiting reason.
- **Cause:** Since the fix for `scheduler-exceeds-disk-limit.md`, such jobs wait instead of failing, and count as running. Freeing space or
  cancelling them ends the wait.
- **Fix:** An output that the disk cannot hold waits in memory, so these jobs complete.
- **Cost:** With a full disk, a scheduler uses up to 256 MiB more memory, or the size of one larger output, which is at most 1 GiB.
- **Rejected:** Undoing that fix lets any briefly full disk fail tasks. Counting the jobs as blocked starts more jobs whose results cannot
  be accepted, as in `replaced-jobs-exhaust-worker-credit.md`. Neither was tried.
- **Test:** `test_oversized_outputs_stall_queue`.
