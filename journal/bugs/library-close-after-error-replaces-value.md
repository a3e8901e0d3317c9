# A library's `__exit__` saved an incomplete file

- **Found by:** a model that tested 0.5.0.
- **Symptom:** After an exception in the `with` block of `aifc`, or of any class that closes its file there, the incomplete file became the current version.
- **Cause:** Only the context managers of seven packages discarded the file.
- **Fix:** A `close` under any context manager that has received an exception discards it, unless that manager has opened the file itself. An unknown manager can suppress the exception, so the process reports the file and exits with 1, unless the file's own `with` block sees the exception or the program calls `discard`.
- **Test:** `test_library_close_after_error_replaces_value`, `python/tests/test_dropped_files.py`.
- **Cost:** A context manager that saves an earlier file after an error needs `with file:` instead of `file.close()`.
