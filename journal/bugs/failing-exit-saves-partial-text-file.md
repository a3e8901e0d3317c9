# Finalizers saved partial files

- **Found by:** models acting as testers.
- **Symptom:** An unclosed text file replaced the value with a part after `except ...: sys.exit(1)`, or if a handler stored the exception.
  So did a `ParquetWriter`, a pyarrow stream and a `zip://...::jesper://` archive after any exception, and a text wrapper in a failing `AsyncExitStack`.
- **Cause:** Python tells a finalizer neither why it runs nor the exit status. The package recognized only the bytecode at the end of a handler,
  only the finalizers of `io`, and no `__aexit__`.
- **Fix:** One rule covers every wrapper (`_finalizers.py`). A file is not saved while the deallocator of a traceback or an exception is on the
  native stack, or while the cycle collector runs. At exit, glibc's `on_exit` commits it only for status 0. The bytecode inspection of handlers is gone.
- **Rejected:** Discarding every unclosed file: see `dropped-text-file-saves-nothing.md`.
- **Cost:** A complete, unclosed file is not saved after a nonzero exit status, or if the cycle collector or a traceback releases it. Each gives a warning.
  Every `close` unwinds the native stack, and an exit with an unclosed file scans the heap.
- **Open:** A pyarrow stream that is only a temporary of the raising expression, as in `open_output_stream(path).write(compute())`, is saved.
  pyarrow's destructor hides the propagating exception before it calls `close`, and offers no object for a deallocation hook.
- **Tests:** `test_failing_exit_saves_partial_text_file`, and `python/tests/test_dropped_text_files.py`, where the open case is expected to fail.
