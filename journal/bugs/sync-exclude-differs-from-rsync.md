# `sync --exclude` did not follow rsync

- **Found by** a model that tested release 0.5.0.
- **How it showed:** With `--delete`, a download removed local files that `results/*.csv`, `/raw/**.tif` or `{old}` protects in rsync, and an upload shared them.
- **Cause:** The patterns were anchored by the rule of `.gitignore`, and then passed to globset, which has other rules for `**` and braces. The unit test asserted the wrong rule, because nobody had run rsync.
- **Fix:** Each pattern is translated into a regular expression over bytes; globset cannot express `**` inside a name. `{a,b}` is refused: it had worked as an alternative, so reading it literally would silently end a protection. `a/**/b` no longer matches `a/b`, as in rsync.
- **Test:** `test_sync_exclude_differs_from_rsync` compares uploads and deletions with the real rsync for 45 patterns and 101 paths. The old code differed for 15 patterns.
