# A `close` in an `except` block discarded the file

- **Found by:** a model acting as tester.
- **Symptom:** After `except StopIteration: f.close()`, the program ended normally without its file.
- **Cause:** The first fix of `failed-write-replaces-file` took any current exception for an aborted write, and raised it again.
- **Fix:** The program's own `close` saves. Only a `with` statement or a known wrapper that closes the file because of an
  exception discards it, and raises nothing.
- **Cost:** An explicit `close` in a `finally` block saves what was written, as in 0.2.0.
- **Tests:** `test_an_explicit_close_saves_in_an_exception_handler`, `test_a_failed_pandas_write_is_not_saved`.
