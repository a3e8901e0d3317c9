# `sync --delete` refused a downloaded copy of a mount point

- **Found by:** a model acting as tester.
- **Cause:** `stateless-sync-deletes-keys-of-absent-disk` took a plain source directory for the unmounted disk of the first uploader.
- **Fix:** `volume` applies to the source directory only while that is a mount point. Otherwise an equal file must confirm it, as before.
- **Limit:** A copy that is itself a mount point, or has a directory that was one, looks like another or an absent disk. Its first deletion needs `--force`.
- **Test:** `test_sync_refuses_copy_of_mount_point`.
