# An explicit `close` under an unrelated `__exit__` saved nothing

- **Found by:** a model that reviewed the fixes for 0.6.0. No release has it.
- **Symptom:** After an exception in the main task of `asyncio.run`, the `close` in another task's `finally` returned and saved nothing. In an `__exit__` that handled an exception, so did 2 of 8 DuckDB `COPY` statements, and a file that was opened in a nested `except`.
- **Cause:** [The rule for context managers](library-close-after-error-replaces-value.md) took any `__exit__` on the stack as the caller of `close`, and recognized a manager's own file only by the opening thread's current exception.
- **Fix:** The `__exit__` of `asyncio.Runner` does not count, a file records the `__exit__` under which it was opened, and DuckDB's `close` of a complete file always saves it.
- **Tests:** `test_a_cancelled_task_saves_its_file_after_an_exception_of_the_main_task` and its two neighbours.
- **Cost:** Each open during an exception walks the stack once more.
