# `sync --dry-run --json` printed equal rows for different files

- **Found by:** a model, by reading.
- **Cause:** Bytes that are not UTF-8 were replaced in `path`.
- **Fix:** Such a row also has `path_hex`.
- **Cost:** None.
- **Test:** `test_dry_run_json_replaces_path_bytes`.
