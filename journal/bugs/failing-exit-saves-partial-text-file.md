# `except ...: sys.exit(1)` saves a partial text file

- **Found by:** a model acting as tester.
- **Cause:** `SystemExit` sets no `sys.last_value`, and Python releases its traceback without a pending exception.
- **Fix:** **Partial.** A `StopIteration` that drops a file now counts as a failure.
- **Open:** The finalizer cannot distinguish `sys.exit(1)` from `sys.exit(0)`, after which a complete file must be saved.
  Deferring the commit to the C library's `on_exit`, which receives the exit code, has not been tried.
- **Tests:** `test_a_text_file_that_an_exception_drops_is_not_saved`. `test_failing_exit_saves_partial_text_file` is expected to fail.
