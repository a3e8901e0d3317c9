# `du` counted an unfinished append as live

- **Found by:** a model that tested 0.5.0.
- **Symptom:** `live_bytes` was 24 MB for a value of 2 MiB, and `upload_bytes` 0.
- **Cause:** An append's chunks have the upload hash of its base, and the current version claimed the whole hash.
- **Fix:** `du` lists the unfinished appends first, and attributes chunks to them by part id.
- **Cost:** One more listing of the upload markers.
- **Tests:** `the_chunks_of_an_unfinished_append_count_as_an_upload`.
