# `job results -o` replaced a file outside its directory

- **Found by:** a model that tested release 0.5.0.
- **Symptom:** A task's file followed an existing symbolic link.
- **Cause:** The path's components were not checked.
- **Fix:** The one download path refuses a link in place of a directory, before the download and at the commit. See [the design](../job-result-integrity.md).
- **Tests:** `test_results_write_through_symbolic_link`.
- **Cost:** None.
