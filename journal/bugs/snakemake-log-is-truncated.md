# A Snakemake `log` held only its last 32 KiB

- **Found by:** A model that tested 0.5.0.
- **Symptom:** A later rule counted 1,057 of 5,000 warnings.
- **Cause:** Each log file got the task's whole log, which is cut.
- **Fix:** Each file returns separately: compressed in the task's log if it fits, and as a saved file otherwise.
- **Cost:** A long log is verified, so one with timestamps needs `--jesper-verify none` or `localrules`.
- **Tests:** `test_executors_give_equal_files[long_log]`.
