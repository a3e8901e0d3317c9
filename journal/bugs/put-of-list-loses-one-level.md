# Below `run[1]`, `put` of a list with `maxdepth` skipped files

- **Found by:** a model.
- **Cause:** The package escaped the names, and fsspec counts the expansion of a pattern as one level of `maxdepth`.
- **Fix:** The package expands such a list itself, and passes pairs of paths.
- **Test:** `test_put_of_a_list_reaches_maxdepth`.
