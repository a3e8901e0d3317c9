# Since Python 3.12, an unclosed global gzip text file is not saved at exit

This bug is open. No fix was attempted.

- **Found by:** a model acting as tester. The program gets a warning.
- **Cause:** `GzipFile` writes through a weak reference to itself, which the last collection clears before the compressor is closed.
- **Workaround:** Close the file.
- **Test:** `test_a_global_gzip_text_file_is_saved_at_exit`, which is expected to fail on those versions.
