# An interrupted fsspec write replaced the file with a part

- **Found by:** a model acting as tester.
- **Symptom:** Ctrl-C during `DataFrame.to_csv` saved a valid, shorter CSV file. So did an unclosed text file.
- **Cause:** Only the writer's own `__exit__` saw the exception. Wrappers call `close` in every case.
- **Fix:** `close` compares `sys.exception()` with its value at `open`. After a newer exception it saves nothing and raises that
  exception. A wrapper's finalizer announces itself through `_dealloc_warn`, and its `close` is ignored.
- **Cost:** A `close` in an `except` block cannot be told from one in a `finally` block, so it raises too. A program must close
  every file that it wants saved.
- **Tests:** `test_failed_write_replaces_file`, `test_an_unfinished_text_file_is_not_saved`,
  `test_a_wrapper_of_a_writer_saves_only_a_finished_file`.
