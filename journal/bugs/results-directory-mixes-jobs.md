# `job results -o` mixed the saved files of two jobs

- **Found by:** a model that tested release 0.5.0.
- **Symptom:** Two of four files came from the previous download, with exit code 0.
- **Cause:** Saved files had their own download code, without the checks for standard output.
- **Fix:** `JobClient::download_results` serves both kinds, for the command line and for Python. See [the design](../job-result-integrity.md).
- **Tests:** `test_results_directory_mixes_jobs`.
- **Cost:** A directory with other files in its subdirectories is refused.
