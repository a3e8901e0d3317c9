# A reduce job counted the parts of a previous run too

- **Found by:** a model that tested release 0.5.0.
- **Symptom:** After a split into two parts instead of four, the guide's pipeline gave 1800 instead of 1200.
- **Cause:** A prefix was listed without regard to which job had written its records.
- **Fix:** A job fails if it selects, under a predecessor's prefix, a file of a job that it does not name. See [the design](../job-result-integrity.md).
- **Tests:** `test_reduce_reads_leftover_parts`.
- **Cost:** The user removes such files or uses a new prefix. A job that reads several jobs' files under one prefix must name all of them.
