# A revoked user's job kept replacing records

- **Found by:** a model that tested 0.5.0.
- **Symptom:** 18 s after a confirmed `user revoke`, that user's running job replaced a value that the admin had saved since.
- **Cause:** The scheduler checked the submitter once per start, and then wrote with the node's key.
- **Fix:** Each task runs inside `run_for_submitters`, which checks the submitter's key before every poll, so no request of the task starts or is repeated
  after the node has the revocation. That covers all jobs, not only those with `--output-prefix`: any job hands input keys to workers and uses the lab's credit.
  A check before each put was rejected, because a put repeats itself under the new data key.
- **Cost:** `user rotate` also fails that user's unfinished jobs. A resubmission continues from the accepted results.
- **Tests:** `tests/regressions/revocation/test_jobs_after_revocation.py`.
