# A closed stdout made job commands succeed without doing their work

- **Found by:** A model acting as tester.
- **Symptom:** `job results --json -o DIR | head -1` left another job's files, and `--wait` exited with 0 for a failed job.
- **Cause:** The failed print returned early, and a closed stdout counts as success.
- **Fix:** These commands ignore the closed stdout and continue.
- **Cost:** None.
- **Tests:** `test_closed_stdout_discards_job_results`.
