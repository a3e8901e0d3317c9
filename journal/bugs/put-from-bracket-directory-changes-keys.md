# `fs.put(".")` saved other keys below a directory such as `run[1]`

- **Found by** a model acting as tester, in the fix of `bracket-source-selects-other-files`.
- **Cause:** fsspec tests the normalized source for a final slash, which `.` gets. The replacement tested the source as given.
- **Fix:** it tests the normalized source.
- **Still open:** below such a directory, `put(["s"], "x/", recursive=True, maxdepth=1)` saves nothing. It has no test.
- **Cost:** none.
- **Test:** `test_put_from_bracket_directory_changes_keys`.
