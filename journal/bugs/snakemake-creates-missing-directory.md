# The Snakemake executor created a missing `directory` output

- **Found by:** A model that tested 0.5.0.
- **Symptom:** A rule that wrote to the wrong directory succeeded.
- **Cause:** Empty directories are not saved, so the client created each declared one.
- **Fix:** The task returns a verified list of its directories, links and modes.
- **Cost:** One more record for a rule with such outputs.
- **Tests:** `test_executors_give_equal_files[missing_directory]`, `[output_types]`.
