# `pyarrow.fs.copy_files` returns normally although an outage prevents the save

This bug is open. No code was changed.

- **Found by:** a model, by reading.
- **Cause:** pyarrow 27 closes the destination on one of its own threads, and drops the error.
- **Attempt:** A mock file system recorded pyarrow's calls, with and without `use_threads`: `write`, then `close` without any Python caller, and no `flush`.
  The file gets no later call that could raise, and no `write` is marked as the last. Saving in each `write` would save partial values, and a check in `open`
  only narrows the window. A fix needs a change in pyarrow.
- **Test:** `test_copy_files_ignores_outage`, which is expected to fail.
