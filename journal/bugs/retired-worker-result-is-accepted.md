# A scheduler accepted the later results of a retired worker

- **Found by:** a model that tested 0.5.0.
- **Symptom:** The output that a node wrote 25 s after `node retire --force` became the job's result, and earned a receipt.
- **Cause:** Only the selection of a worker read its state.
- **Fix:** A lease, of a job or of a single attempt, is lost once its worker is retired or that lab is removed. A result that waits for its rerun is dropped too,
  and its task still needs two equal outputs.
- **Cost:** The running tasks of a retired node run again.
- **Tests:** `tests/regressions/revocation/test_jobs_after_revocation.py`.
