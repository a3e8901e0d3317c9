# An interrupted fsspec write replaced the file with a part

- **Found by:** a model acting as tester.
- **Symptom:** Ctrl-C during `DataFrame.to_csv` saved a valid, shorter CSV file. So did an unclosed text file.
- **Cause:** Only the writer's own `__exit__` saw the exception. Wrappers call `close` in every case.
- **Fix:** `close` discards the file if a wrapper calls it because of an exception (`_callers.py`).
- **Failed attempts:** See `close-in-handler-saves-nothing.md` and `dropped-text-file-saves-nothing.md`.
- **Cost:** It inspects CPython's call stack. The program's own `close` in a `finally` block still saves a partial file.
- **Tests:** `test_failed_write_replaces_file`, `test_an_unfinished_text_file_is_not_saved`,
  `test_a_wrapper_of_a_writer_saves_only_a_finished_file`.
