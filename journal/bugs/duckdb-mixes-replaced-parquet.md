# DuckDB mixed two versions of a Parquet file

- **Found by:** a model that tested 0.5.0.
- **Symptom:** With one concurrent writer, 16 to 26% of the queries returned a result of no version.
- **Cause:** DuckDB closes the file between the bind and the scan. The guard compared only the sizes of files that were open together.
- **Fix:** A statement [refuses a second version](../python-replaced-values.md), and the guard compares versions.
- **Test:** `test_duckdb_mixes_replaced_parquet`, `python/tests/test_replaced_values.py`.
- **Cost:** Such a query fails, and the caller repeats it.
