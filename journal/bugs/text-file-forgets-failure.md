# A text file forgot a failed read or close

- **Found by:** a model, by reading.
- **Symptom:** A repeated `readline` could skip text, and a second `close` returned normally.
- **Cause:** `TextIOWrapper` drops its collected text when a read raises, and ignores `close` once its buffer is closed.
- **Fix:** `fs.open` returns a subclass that refuses reads after a failure until `seek`, and repeats the failure of `close`.
  `fsspec.open` and pandas create their own wrappers, which cannot be replaced.
- **Cost:** A Python call per line.
- **Tests:** `test_a_text_file_repeats_its_failures`.
