# A job reused an uploaded file that had lost a chunk

- **Found by:** a model, by reading.
- **Symptom:** After an accepted loss in `_chunks`, every job with the same local file pinned its unreadable version.
- **Cause:** A submission skipped the upload if the record with the file's hash was live.
- **Fix:** If the lab's `_chunks` has had a possible loss, the submission reads the header of each chunk, and replaces an incomplete version by a compare-and-set.
  If that check fails, it reuses the version as before.
- **Cost:** One listing of shards per reused large file, and after such a loss one read per chunk. Not measured.
- **Test:** `a_submission_after_a_loss_uploads_an_incomplete_file_again`. It purges the chunk after a real possible loss.
- **Sibling, found by another model:** a resubmission of the same job skipped `upload_files`, and with it this check. A specification now counts as
  current only if its files have all their chunks (`test_resubmitted_job_keeps_lost_file`).
