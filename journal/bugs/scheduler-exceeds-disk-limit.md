# Waiting outputs filled a scheduler's disk, and a full disk failed tasks

- **Found by:** models acting as testers.
- **Symptom:** At its quota, a lab's scheduler took 459 MB with a `disk_limit_bytes` of 100 MB. With a full disk, tasks failed with lost leases.
- **Cause:** Nothing counted the outputs that waited for a rerun or a save, and a local write error counted against the worker and the task.
- **Fix:** An output needs a reservation in a bounded spool, and preallocated space. Until then it stays on its worker. A lack of space costs no attempt.
  A result that needs a rerun is only hashed, and the confirming run supplies the bytes, so it cannot hold the space that its rerun needs.
- **Cost:** A waiting output occupies its worker's slot, and its task runs again after a long stall. A slow worker's reservation delays other large outputs.
  The spool is in addition to `disk_limit_bytes`.
- **Tests:** `test_scheduler_exceeds_disk_limit`, `test_full_scheduler_fails_tasks`.
