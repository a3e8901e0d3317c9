# A job with `--after` failed on a granted namespace

- **Found by** a model acting as reviewer: the job failed once its predecessor had completed, and advised a grant that already existed.
- **Cause:** the scheduler pinned all inputs of a waiting job, and a grant gives keys to users but not to nodes.
- **Fix:** the client pins other labs' inputs at submission. A job writes only to its own lab, so no predecessor can produce them.
- **Test:** `jobs_read_a_granted_namespace_also_if_they_wait`.
