# Retention can remove an input of a running job

This limit remains. It was found by models that read the code.

- **Effect:** If an input is replaced, and its retention period ends before the job, later tasks fail to start. A worker checks the pinned hash,
  so no task reads another version.
- **Why it stays:** Inputs can belong to any lab, and a job must not keep another lab from expiring or purging its data. Copying all inputs at
  submission would charge them to the requester's quota.
- **Needs a new feature:** An optional copy of the inputs. A purge promises to remove even the versions that a snapshot pins, so no pin can help.
- **Tests:** `test_deleted_input_fails_later_tasks` shows that replacing or deleting an input fails no task. `test_purged_input_fails_later_tasks` required
  a task to read a purged value, which would break the promise of a purge. It now requires a failure that names the input, no receipt, and a successful job after a new put.
- **Expected to fail:** `test_expired_input_fails_later_tasks` shows the expiry.
