# Tasks got wrong files from a corrupt or truncated archive

- **Found by:** A model acting as tester. The siblings were found by reading.
- **Symptom:** A job with a flipped bit in its `.tar.gz` completed. Truncated archives were accepted, FIFOs became empty files,
  and empty directories were dropped.
- **Cause:** Reading stopped at the first zero block or at the end of the file, before the gzip checksum. A worker's size limit
  also looked like an end of file, so large headers could end the archive early.
- **Fix:** One reader serves submission and workers. It requires the end marker and the checksums, fails at its limits, refuses
  special files and creates empty directories.
- **Cost:** An environment that submission rewrites, such as a virtualenv, now keeps its directories, so its jobs get new ids.
- **Rejected:** Reading `MultiGzDecoder` to its end would refuse the zero padding that bsdtar appends.
- **Tests:** `test_environment_archive_unpacked_wrongly`, `incomplete_archives_and_special_files_are_refused`,
  `tasks_see_empty_directories_and_files_after_large_headers`.
