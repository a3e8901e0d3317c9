# An interrupted pipeline later replaced the result of its corrected successor

- **Found by:** a model that tested release 0.5.0.
- **Symptom:** `sum/0/total` was 40, and 4 once the first pipeline had ended.
- **Cause:** A scheduler replaced any version while its own job was active.
- **Fix:** Each file names its job, a submission records which active jobs it follows, and the earlier job fails instead of replacing a later one's file. See [the design](../job-result-integrity.md).
- **Tests:** `test_superseded_job_overwrites_result`, and its variants for unchanged, skipped and restored files.
- **Cost:** Two listings of the queue per submission with an output prefix, and one read per replaced file. Unchanged files get a new version while an earlier job is active.
