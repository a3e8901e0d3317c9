# A recursive transfer lost path levels

- **Found by:** a model acting as tester.
- **Symptom:** `mv` with `maxdepth` moved a single file to the name of the destination directory. Behind a cache, `get` of `run[1]` omitted that directory.
- **Cause:** fsspec replaces the common prefix of the selected files, and a cache's `get` takes brackets for a pattern.
- **Fix:** `copy` and `mv` derive each destination from the source directory. A cache's `get` pairs the paths as its target does.
- **Cost:** `get` and `put` with `maxdepth` keep the layout of fsspec, and so differ from `copy`.
- **Tests:** `test_mv_with_maxdepth_keeps_relative_paths`, `test_get_keeps_a_directory_with_brackets`.
