# A reduce job summed only the files that an accepted loss had left

- **Found by:** a model that tested release 0.5.0.
- **Symptom:** A possible loss removed 2 of a running job's 12 files. Both it and its successor completed, with the total 10.
- **Cause:** `--after` listed the prefix without comparing it with the predecessor's own lists of files.
- **Fix:** The successor pins every listed file, and fails if a version or a task's list is missing. See [the design](../job-result-integrity.md).
- **Tests:** `test_reduce_omits_lost_files`, `job_never_reads_a_part_of_its_predecessors_files`.
- **Remaining:** The first job still completes. Its archives are purged and an accepted task cannot run twice, so its download fails and it needs another `--name`.
