# A handled error of `ParquetWriter` makes the process exit with 1

- **Found by:** a model that reviewed the fixes for 0.6.0.
- **Symptom:** `to_parquet` or `write_table` raises for an unsupported type, codec or option. The program catches that and saves a fallback, but exits with 1 and reports the key as not saved.
- **Cause:** pyarrow's constructor drops the file that it has opened, and the program never gets an object to discard.
- **Open:** The file's finalizer cannot tell this from a writer that the program forgot to close. A program can open the file in its own `with` block, and pass that.
- **Test:** `test_a_handled_error_of_a_parquet_writer_keeps_the_exit_status`, expected to fail.
