# Python programs exited with 0 although their output was not saved

- **Found by:** a model that tested 0.5.0.
- **Symptom:** DuckDB's `EXPORT DATABASE`, pandas with `zip://`, `gzip.open` of an unclosed file, and a `multiprocessing` worker, which printed nothing.
- **Cause:** The loss was only printed, by an exit handler that `os._exit` skips.
- **Fix:** The [exit status](../python-exit-status.md) becomes 1.
- **Test:** `test_unsaved_file_exits_with_zero`, `python/tests/test_dropped_files.py`.
- **Cost:** Programs that drop a file now fail.
