# A removed zip file read as zeros

- **Found by:** a model that tested 0.5.0.
- **Symptom:** zarr returned fill values for `zip://::jesper://` after the open archive was purged, or was moved and expired.
- **Cause:** A read of the open file raised `NotFoundError`, a `FileNotFoundError`, which zarr takes for an absent member.
- **Fix:** `Reader.read_range`, through which every open file reads, raises `JesperError` instead.
- **Cost:** A program that caught `NotFoundError` from `read` must catch `JesperError`.
- **Tests:** `test_purged_archive_gives_fill_values`, `test_expired_archive_gives_fill_values`.
