# A multipart copy onto itself undid a concurrent put

- **Found by:** a model acting as tester.
- **Symptom:** boto3's `copy` of 9 MiB restored the old bytes over a confirmed put.
- **Cause:** Only CopyObject was conditional on the version of its source.
- **Fix:** A part that is copied from the upload's own key records that version, and Complete is conditional on the oldest one.
- **Cost:** An append by UploadPartCopy also gets 409 after a concurrent write.
- **Tests:** `test_managed_self_copy_undoes_put`, `test_multipart_copy_onto_itself_keeps_a_concurrent_write`.
