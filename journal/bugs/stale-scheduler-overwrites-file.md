# A stale scheduler overwrote a later value of an output file

- **Found by** the independent promise check: across a partition, two schedulers saved the same file of `--output-prefix`, which then had two versions.
- **Cause:** a scheduler read the key and then wrote it without a condition. After a pause, it replaced whatever was written since the job's end, such as another job's output.
- **Fix:** the put has the version that was read as its condition. If the key has a version, the scheduler first confirms that the task has not ended and the job is queued.
- **Cost:** two concurrent reads per replaced file.
- **Test:** `test_stale_scheduler_overwrites_file`, which failed in four of four runs.
