# A text file of `fsspec.open` hid a failed read or close

- **Found by:** a model, by reading.
- **Symptom:** Reads that continued after an outage skipped 348,576 characters and ended normally. A second `close` of an unsaved file returned normally.
- **Cause:** `text-file-forgets-failure` fixed only the wrapper of `fs.open`. fsspec and pandas create their own.
- **Fix:** After a failure, the binary file looks for its text wrappers. Under one, or under a decompressor of fsspec, a reader refuses reads until
  `seek`. A writer replaces the wrapper's `close` with its own.
- **Cost:** Up to two scans of the heap per failure.
- **Tests:** `test_text_wrapper_skips_text_after_error`, `test_text_wrapper_ignores_second_close`. The decompressor's case comes from reading.
