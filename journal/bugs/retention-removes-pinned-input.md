# Retention can remove an input of a running job

This limit remains. It was found and examined only by models that read the code.

- **Effect:** If an input is replaced, and its retention period ends before the job, later tasks fail to start. A worker checks the pinned hash,
  so no task reads another version.
- **Why it stays:** Inputs can belong to any lab, and a job must not keep another lab from expiring or purging its data. Copying all inputs at
  submission would charge them to the requester's quota.
