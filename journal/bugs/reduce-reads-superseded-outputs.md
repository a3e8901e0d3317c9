# A reduce job read a mixture of two map jobs' files

- **Found by:** a model that tested release 0.5.0.
- **Symptom:** The second pipeline gave 13 instead of 40, with exit code 0, while the first map job still ran.
- **Cause:** `--after` pinned the latest versions under a prefix, whichever job had written them.
- **Fix:** `PredecessorFiles` pins the versions that the named jobs saved, at the submission and on the scheduler. See [the design](../job-result-integrity.md).
- **Tests:** `test_reduce_reads_superseded_outputs`, `test_waiting_job_reads_replaced_files`, `test_submission_reads_files_of_another_job`.
- **Cost:** One read of the predecessor's specification, and one per task of it.
