# A slow submission restarted a running job

- **Found by** a model acting as tester: a second submission queued the job during the first one's upload, and the first then restarted its tasks.
- **Cause:** the job's state was read only before the upload.
- **Fix:** it is read again before the queue record is written. Two submissions that both pass that read still restart the tasks once; no accepted result is lost.
- **Cost:** one status read per submission.
- **Test:** `slow_submission_leaves_a_job_that_was_queued_during_its_upload`.
