# Directories that an archive did not list exceeded `max_cache_bytes`

- **Found by:** a model acting as tester.
- **Symptom:** An archive of 40 empty files with deep paths took 16 MB in a cache of 4 MiB.
- **Cause:** Only entries were charged, and not the parent directories that unpacking creates. The same held for the paths of inputs.
- **Fix:** A worker reserves a block for each such directory before it creates it. It declines the task while other mounts or a full file
  system leave no space, and fails it if the environment alone exceeds the limit.
- **Rejected:** Adding them to the declared size would change job ids, and fail the queued jobs of 0.2.0.
- **Test:** `test_implicit_directories_exceed_cache_limit`.
