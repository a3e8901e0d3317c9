# A handled exception discarded a file that was closed later

- **Found by:** a model acting as tester.
- **Symptom:** In a context manager, an `ExitStack` or a generator, a complete file was lost and the handled exception returned.
- **Cause:** `sys.exception()` also returns the exception of an outer frame.
- **Fix:** The arguments of the wrapper's `__exit__` decide.
- **Cost:** It inspects the call stack when a file is closed during an exception.
- **Tests:** `test_an_exit_stack_saves_only_after_a_suppressed_exception`,
  `test_a_generator_saves_while_its_consumer_handles_an_exception`.
