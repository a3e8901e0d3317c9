# A Snakemake output of a background process was saved empty

- **Found by:** A model that tested 0.5.0.
- **Symptom:** `tee >(sort > FILE)` gave an empty file, which the rerun confirmed.
- **Cause:** The outputs were copied as soon as the shell exited.
- **Fix:** The task waits until its other processes have ended, or have had no file open for writing during `--latency-wait`.
- **Cost:** A forgotten process that keeps a file open holds the task until its time limit.
- **Tests:** `test_executors_give_equal_files[process_substitution]`.
