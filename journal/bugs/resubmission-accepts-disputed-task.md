# A resubmission accepted a disputed task from one lab

- **Found by:** a model acting as tester.
- **Symptom:** Three labs disagreed on a task, and the job failed. Submitted again, it completed with one lab's output for that task.
- **Cause:** The disagreement was only in the scheduler's memory, so a failover lost it too.
- **Fix:** At each mismatch the scheduler saves the signed results in `dispute/JOB/INDEX`. A later scheduler loads them, requires two
  equal outputs, and excludes the labs that those outvote in the same submission (`resubmission-excludes-all-labs.md`).
- **Cost:** One write per mismatch, and one listing per start of a job. Disputes under 0.2.0 have no record.
- **Test:** `test_resubmission_accepts_disputed_task`. A failover uses the same code and has no test of its own.
