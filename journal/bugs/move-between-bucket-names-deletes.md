# An S3 move between the two names of a bucket deleted the objects

- **Found by** a model acting as tester.
- **Symptom:** `rclone move jesper:lab-00.raw/d jesper:raw/d` on lab-00's gateway deleted every object and exited with 0.
- **Cause:** `OWNER.NAMESPACE` was writable for the gateway's own lab, and clients take it for another bucket.
- **Fix:** the gateway refuses its own lab as `OWNER`.
- **Failed attempt:** making that name read-only. A second model then moved in the other direction: rclone found an equal destination, and deleted the source (`test_move_to_owner_bucket_name_deletes`).
- **Cost:** a script that several labs share needs another bucket name on the owner's gateway.
- **Test:** `test_move_between_bucket_names_deletes`.
