# `sync` missed a write through a mapping on an overlay over tmpfs

- **Found by:** a model, by reading.
- **Symptom:** A modified file was reported as unchanged.
- **Cause:** As in `sync-misses-mapped-write-on-tmpfs`, but `statfs` shows only the overlay.
- **Fix:** Timestamps on an overlay are reliable only if the file answers `FIEMAP`, which the overlay passes to its layer and tmpfs lacks.
- **Rejected:** Distrusting every overlay would make each container read all its files in each run.
- **Cost:** Each run reads the files on other layers without `FIEMAP` too.
- **Test:** `test_sync_misses_mapped_write_on_overlay`.
