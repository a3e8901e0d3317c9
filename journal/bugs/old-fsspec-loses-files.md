# Supported versions of fsspec lost files

- **Found by:** a model acting as tester.
- **Symptom:** Before fsspec 2026.6, `put("run[1]/*", recursive=True)` uploaded the files of `run1`. Before 2026.4, a `zip://...::jesper://` archive was not saved.
- **Cause:** The old `ZipFileSystem` never closes its target. The old `expand_path` probably expands each matched directory as a pattern again.
- **Fix and cost:** The `fsspec` extra requires 2026.6. The test suite pins a later version, so no test covers the minimum.
- **Checked once:** With 2026.6.0, both reproductions and 280 of the 290 file system tests pass. Ten cases of one test fail, because
  `cat(directory, recursive=True)` raises `NotFoundError` for the directory itself. 2026.7.0 and 2026.9.0 also fail ten.
