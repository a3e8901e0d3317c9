# An S3 move between the two names of a bucket deleted the objects

- **Found by** a model acting as tester.
- **Symptom:** `rclone move jesper:lab-00.raw/d jesper:raw/d` on lab-00's gateway deleted every object and exited with 0.
- **Cause:** `OWNER.NAMESPACE` was writable for the gateway's own lab, and clients take it for another bucket.
- **Fix:** a bucket name with an owner is always read-only, as documented.
- **Cost:** none.
- **Test:** `test_move_between_bucket_names_deletes`.
