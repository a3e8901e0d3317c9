# After a handled exception, `close` returned normally and saved nothing

- **Found by:** a model acting as tester.
- **Cause:** Since `dropped-text-file-saved-by-uncaught-exception`, an exception that dropped a text wrapper discarded its binary file,
  even if the program still held that. The `close` of a discarded file did nothing.
- **Fix:** Such a wrapper leaves the binary file open, so that only the program's `close` saves it. A transaction skips it with a warning.
  The `close` of any discarded file raises, and so does a `with` block whose file an inner block has aborted.
- **Cost:** `close` after `discard` raises too. An aborted file costs a scan of the heap.
- **Tests:** `test_handled_error_discards_open_writer`, `python/tests/test_dropped_text_files.py`.
