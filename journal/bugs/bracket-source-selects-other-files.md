# fsspec expanded an existing `run[1]` in `put`, and before a wildcard

- **Found by:** a model acting as tester.
- **Symptom:** `put` saved the files of `run1`, and `rm` of `run[1]/*` deleted them.
- **Cause:** Only whole remote paths were tested for existence.
- **Fix:** The longest existing prefix of a local or remote path is literal.
- **Cost:** One lookup per directory of a pattern that has `[` or `?`.
- **Tests:** `python/tests/test_filesystem_selection.py`.
