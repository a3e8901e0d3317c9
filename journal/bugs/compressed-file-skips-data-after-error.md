# Compressed files skipped data after a failed read

- **Found by:** a model acting as tester.
- **Cause:** `zipfile` seeks before each read, which cleared the failure. A decompressor that the program created was not detected.
- **Fix:** A failed read records the standard library's streams on the call stack. Each is refused until its own `seek` reaches the file.
- **Limit:** A decompressor of another library is detected only if fsspec creates it.
- **Test:** `test_compressed_file_skips_data_after_error`.
