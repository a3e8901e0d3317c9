# `pyarrow.fs.copy_files` returned normally although an outage prevented the save

- **Found by:** a model, by reading.
- **Cause:** pyarrow 27 closes the destination on one of its own threads, and drops the error.
- **Failed attempt:** The file gets no later call that could raise, and no `write` is marked as the last.
- **Fix:** The package wraps the two functions that `copy_files` calls (`_pyarrow_copy.py`). For a destination in a pool, the wrapper closes
  each file again, which repeats its error.
- **Cost:** It depends on two private names of `pyarrow.fs`, and adds an import hook if that module is not loaded yet.
- **Tests:** `test_copy_files_ignores_outage`, `python/tests/test_pyarrow_copy.py`.
