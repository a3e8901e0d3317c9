# The tasks of the inputs `a` and `a/b` saved to one key

- **Found by:** a model that tested release 0.5.0.
- **Symptom:** The job completed with one result replaced.
- **Cause:** Nothing checked that one task's directory is outside another's.
- **Fix:** The submission and the scheduler refuse such inputs. See [the design](../job-result-integrity.md).
- **Tests:** `test_task_directories_overlap`.
- **Cost:** Such jobs are refused even if their files would not collide.
