# A repeated `rm` of `run[1]` deleted `run1`

- **Found by:** a model, by reading.
- **Cause:** A name was literal only while it existed.
- **Fix:** A name is also literal if it, or a key below it, has a tombstone. That excludes names with `*`, because one deleted file `*` would
  disable that pattern for ever. A name that never existed stays a pattern, as fsspec defines.
- **Cost:** Two more reads for a pattern without `*`.
- **Tests:** `test_missing_bracket_path_deletes_other_file`, `test_a_deleted_name_is_not_a_pattern`.
