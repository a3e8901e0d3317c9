# A Snakemake rule could not read a name with a colon

- **Found by:** A model that tested 0.5.0.
- **Symptom:** The rule failed after earlier ones had run, and the error named no file.
- **Cause:** The path was the `NAME` of `--input`, which cannot hold a colon.
- **Fix:** Inputs are named by their digests, and the task copies them to their paths.
- **Cost:** None.
- **Tests:** `test_executors_give_equal_files[colon_in_input]`.
