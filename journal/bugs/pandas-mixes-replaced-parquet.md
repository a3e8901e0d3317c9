# pandas and pyarrow mixed two versions of a Parquet file

- **Found by:** a model that tested 0.5.0.
- **Symptom:** With one concurrent writer, 9 to 16% of the reads returned rows of no version.
- **Cause:** pyarrow read the footer and the pages through two opens, each of the then current version.
- **Fix:** A dataset [refuses a second version](../python-replaced-values.md). So do `cat_ranges` and the reads of a zarr shard, which had the same defect.
- **Test:** `test_pandas_mixes_replaced_parquet`, `python/tests/test_replaced_values.py`.
- **Cost:** Such a read fails, and the caller repeats it.
