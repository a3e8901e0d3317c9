# `mc mv` deleted the source of a copy that had failed

- **Found by** a model that tested release 0.5.0.
- **How it showed:** A copy exceeded the quota after the early status 200. `mc` and obstore took the error document for a success, and deleted the source.
- **Cause:** The gateway sent the early status to every client, with a late error as the body. Amazon permits that, but minio-go ignores such a body, and `object_store` knows only two codes.
- **Fix:** Only the AWS SDKs and rclone get that. minio-go and `object_store` get the early status, and an aborted connection at an error. Any other client waits for the outcome, because it may never read the body; a very slow copy can then reach its timeout.
- **Test:** `a_late_failure_never_looks_like_a_success`, with paused time. The first script was repeated with the real `mc` and obstore.
