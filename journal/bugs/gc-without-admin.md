# `jesper gc` without `admin` aborted other users' uploads

- **Found by** a model acting as tester: the command exited with 8, after it had marked an active upload as aborted.
- **Cause:** the first writes of a pass need only `write`, so the nodes refused it halfway.
- **Fix:** the command checks `admin` and `purge` against the current membership before its first write.
- **What remains:** this prevents accidents. Nodes still let any user with `write` in a namespace abort an upload there, as S3's AbortMultipartUpload needs.
- **Cost:** one membership refresh per run.
- **Test:** `test_gc_without_admin`.
