# Supported versions of fsspec lost files

- **Found by:** a model acting as tester.
- **Symptom:** Before fsspec 2026.6, `put("run[1]/*", recursive=True)` uploaded the files of `run1`. Before 2026.4, a `zip://...::jesper://` archive was not saved.
- **Cause:** The old `ZipFileSystem` never closes its target. The old `expand_path` probably expands each matched directory as a pattern again.
- **Fix and cost:** The `fsspec` extra requires 2026.6. The test suite pins a later version, so no test covers the minimum.
- **Also fixed:** Before 2027.1, `cat(directory, recursive=True)` read the directories too, and raised `NotFoundError`; the package drops them from the result.
  2026.6 queues a compressor in a transaction instead of its file, which the queue now unwraps, and its `simplecache::` ignores `mode="create"`.
- **Checked once:** `python/tests` passes with 2026.6.0, 2026.7.0, 2026.9.0 and 2027.1.0.
