# A compressed fsspec file was closed and not saved

- **Found by:** a model acting as tester.
- **Symptom:** `with fs.open(path, "wb", compression=...)` ended normally, and the key kept its old value.
- **Cause:** A compressor does not close the file below it. fsspec leaves that to a finalizer, in which the writer discards.
- **Fix:** The codecs in fsspec's registry are wrapped, so that the compressor of a Jesper writer closes it. Overriding `open`
  would miss `fsspec.open(...).open()`, and saving in the finalizer would save truncated files.
- **Cost:** The registry's entries are replaced at the first write; they behave as before for other files.
- **Tests:** `test_compressed_open_saves_nothing`, `test_closing_a_compressed_file_saves_it`.
