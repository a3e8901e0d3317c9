# `sync` uploaded the staging directory of `job results`

- **Found by:** a model acting as tester.
- **Symptom:** Every download of the prefix then failed with an unsafe path segment.
- **Cause:** The scan checked the reserved prefix only in the names of files.
- **Fix:** It also ignores directories with that prefix.
- **Cost:** None.
- **Tests:** `test_sync_uploads_unfinished_job_results`, `scan_ignores_every_path_that_a_download_refuses`.
