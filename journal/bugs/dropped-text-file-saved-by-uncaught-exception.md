# An exception dropped a text file, which saved a partial value

- **Found by:** a model acting as tester.
- **Symptom:** `fs.open(path, "w").writelines(rows)` replaced the value with a part if `rows` raised. So did a function that raised before its `close`.
- **Cause:** The wrapper's finalizer saves the file, and Python hides a propagating exception from finalizers.
- **Fix:** **Partial.** The finalizer only flushes. A native object in the wrapper decides at its deallocation, where that exception is visible.
  A file is also discarded if the end of a handler releases it, because only the traceback then referred to it. Both give a warning.
- **Cost:** It inspects bytecode. A complete file that a function never closed is discarded too if that function raises, as under `with`.
  That includes a `SystemExit` that Python code catches.
- **Later:** `failing-exit-saves-partial-text-file.md` replaces the bytecode inspection, and covers a file that outlives the handler.
- **No bug:** The program's own `close` in `finally` saves, as documented: see `close-in-handler-saves-nothing.md`.
- **Tests:** `python/tests/test_dropped_text_files.py`, where the open case is expected to fail.
