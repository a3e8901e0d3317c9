# A failed `job results -o` had replaced some saved files

- **Found by:** a model that tested release 0.5.0.
- **Symptom:** After exit code 3, 28 of 30 files were new.
- **Cause:** Each file was committed at once.
- **Fix:** The one download path stages all files first. See [the design](../job-result-integrity.md).
- **Tests:** `test_results_directory_is_half_replaced`.
- **Cost:** Old and new files need disk space at once.
