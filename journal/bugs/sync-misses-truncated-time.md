# An upload missed a truncated modification time

- **Found by:** a model acting as tester.
- **Symptom:** A time that a program had cut to whole seconds was not saved.
- **Cause:** Every truncated time counted as the result of a coarse file system.
- **Fix:** An upload accepts a truncation only if the file's ctime has the same resolution.
- **Cost:** A tree that passed through a tool with whole seconds, such as `tar`, is uploaded once more.
- **Tests:** `test_sync_misses_truncated_time`.
