# `job cancel` left an accepted task's directory half old and half new

- **Found by:** a model that tested release 0.5.0.
- **Symptom:** 192 of 5,000 files were new, the status counted the task, and `job results --partial` did not list it. A stop at `--max-failures` did the same.
- **Cause:** The end of a job dropped the saves that follow a receipt.
- **Fix:** A cancelled job stays in the queue until its scheduler has finished them, and a failing job finishes them before its outcome. The status counts only tasks with files. See [the design](../job-result-integrity.md).
- **Tests:** `test_cancel_drops_accepted_files`, `test_failure_limit_drops_accepted_files`.
- **Cost:** `job cancel` waits for those saves, and each task reads the summary once. A save that the quota refuses stays unfinished until a resubmission.
