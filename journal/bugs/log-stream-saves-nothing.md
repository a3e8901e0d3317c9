# `logging.basicConfig(stream=fs.open(path, "w"))` saved nothing, without a warning

- **Found by:** a model acting as tester.
- **Cause:** Python collects the handler late in its shutdown, and finalizes the binary file before its text wrapper.
- **Fix:** After the last `atexit` handler, log handlers release such streams, which are then dropped like any text file.
- **Cost:** Later messages go to standard error.
- **Test:** `test_a_text_file_that_the_program_drops_is_saved`.
