# Since Python 3.12, an unclosed global gzip text file was not saved at exit

- **Found by:** a model acting as tester. The program gets a warning.
- **Cause:** `GzipFile` writes through a weak reference to itself, which the last collection clears before the compressor is closed.
- **Fix:** After the last `atexit` handler, the package replaces that reference with a strong one in each unclosed file.
- **Cost:** It uses private attributes of `gzip`, and has no effect without them.
- **Test:** `test_a_global_gzip_text_file_is_saved_at_exit`, which failed on 3.12 without the fix.
