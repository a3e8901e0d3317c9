# `sync` missed a write through a mapping on tmpfs

- **Found by:** a model acting as tester.
- **Symptom:** A modified file was reported as unchanged.
- **Cause:** On tmpfs a read fault maps the page as writable, so a later write changes no timestamp. Only writers at the time of the run were considered.
- **Fix:** Timestamps on tmpfs and hugetlbfs are never reliable, in uploads and downloads. For overlays, see `sync-misses-mapped-write-on-overlay.md`.
- **Failed attempt:** The first version required `statfs`, which a FUSE file system can lack. The control of `test_sync_deletes_equivalent_name` showed that.
- **Cost:** Each run reads those files three times, and downloads again their private or large values that have no checksum.
- **Tests:** `test_sync_misses_mapped_write_on_tmpfs`, `a_file_on_tmpfs_has_unreliable_timestamps_without_a_writer`, `a_download_to_tmpfs_is_read_again_in_each_run`.
