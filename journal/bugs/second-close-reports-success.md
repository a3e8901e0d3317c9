# A writer's repeated `close` returned without saving

- **Found by:** a model acting as tester.
- **Symptom:** After `UnavailableError`, the second `close` returned normally. So did a `close` after a failed `write`, and a
  repeated `commit` of an fsspec file.
- **Cause:** The writer kept no error.
- **Fix:** It keeps the error, and every later `close` raises it.
- **Cost:** None.
- **Tests:** `test_second_close_reports_success`, `test_close_repeats_the_failure_of_a_writer`,
  `test_commit_repeats_the_failure_of_an_fsspec_file`.
