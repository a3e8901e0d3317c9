# Two kinds of unclosed Python files were not saved at exit

- **Found by** a model that checked two unreleased fixes. Both cases gave a warning and exit status 0.
- **Causes:** a file behind a cache called the builtin `open` after the interpreter had removed it. The commit at exit read the key's version, which a write-only user cannot.
- **Fix:** the first uses `io.FileIO`, and the second commits unconditionally if the read is denied.
- **Cost:** it caused the regressions in `exit-commit-replaces-later-write.md`.
- **Tests:** `test_cached_global_file_lost_at_exit`, `test_write_only_user_loses_file_at_exit`.
