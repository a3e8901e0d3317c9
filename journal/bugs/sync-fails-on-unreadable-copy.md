# `sync` failed where it could not compare a file with a value

- **Found by:** a model acting as tester.
- **Symptom:** A download failed on an unreadable local file of equal size, which 0.2.0 replaced. By reading, an upload failed if the version was removed during the comparison.
- **Cause:** The comparison that fixed `sync-skips-different-contents` returned both errors.
- **Fix:** An unreadable file and a removed version equal nothing, so the transfer follows and reports its own errors.
- **Cost:** None.
- **Tests:** `an_unreadable_file_is_replaced_by_a_download_and_fails_an_upload`, `a_version_removed_during_the_comparison_equals_no_file`.
