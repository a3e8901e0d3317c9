# An exception dropped a text file, which saved a partial value

- **Found by:** a model acting as tester.
- **Symptom:** `fs.open(path, "w").writelines(rows)` replaced the value with a part if `rows` raised. So did a function that raised before its `close`.
- **Cause:** The wrapper's finalizer saves the file, and Python hides a propagating exception from finalizers.
- **Fix:** **Partial.** The finalizer only flushes. A native object in the wrapper decides at its deallocation, where that exception is visible.
  A file is also discarded if the end of a handler releases it, because only the traceback then referred to it. Both give a warning.
- **Cost:** It inspects bytecode. A complete file that a function never closed is discarded too if that function raises, as under `with`.
  That includes a `SystemExit` that Python code catches.
- **Open:** A file that outlives the handler, as in a `Future`'s exception, is released by an ordinary statement, exactly like a complete one.
  Discarding every unclosed file was tried: see `dropped-text-file-saves-nothing.md`.
- **No bug:** The program's own `close` in `finally` saves, as documented: see `close-in-handler-saves-nothing.md`.
- **Tests:** `python/tests/test_dropped_text_files.py`, where the open case is expected to fail.
