# A repetition of some exported tasks reported a mismatch for good if a scheduler of 0.5.0 ran it

- **Found by:** a model that reviewed the fixes of job results.
- **Symptom:** `job submit e.toml --array 1-2 --wait` exited with 6 for a deterministic job, and still did after the lab's upgrade.
- **Cause:** The client stored `JESPER_EXPORTED_ARRAY` in the job at level 5. The old scheduler ignored it, and its results stayed under the job's id.
- **Fix:** The variable is written only once level 6 is active. Until then a difference in such a subset exits with 2 and names the cause.
- **Test:** the `rolling` check of `tests/compatibility/check_upgrade.py`.
- **Cost:** At level 5, tasks that depend on the array's size can be repeated only all together.
