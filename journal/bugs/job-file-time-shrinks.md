# An unquoted `time = 01:30` in a job file meant 90 seconds

- **Found by** a model acting as tester: a job that completes on 0.3.0 exceeded its time limit. No release has the bug.
- **Cause:** [job-file-reformats-floats](job-file-reformats-floats.md) kept the source text for every key, and `--time` parses it as MM:SS.
- **Fix:** the key `time` uses the parsed TOML value, as in 0.3.0.
- **Test:** `unquoted_time_in_a_job_file_starts_with_hours`.
