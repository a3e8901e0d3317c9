# `glob` and `fsspec.open_files` expanded an existing `run[1].csv`

- **Found by:** a model acting as tester, in 0.4.0.
- **Symptom:** `fsspec.open_files([".../run[1].csv"])` read `run1.csv`, and `glob` returned that name.
- **Comparison:** fsspec's `LocalFileSystem` does the same. But this package documents that an existing name is no pattern, and its `cat` obeys that.
- **Cause:** `glob` tested only the directories of a pattern for existence.
- **Fix:** It tests the whole path first. A path with `*` stays a pattern, because one key `*` would otherwise hide its whole directory.
- **Cost:** Up to four more reads for a pattern without `*`. As in `cat`, such a pattern is refused if it is longer than a key can be.
- **Tests:** `test_open_files_reads_an_existing_name`, `test_glob_expands_only_a_pattern_that_is_no_name`.
