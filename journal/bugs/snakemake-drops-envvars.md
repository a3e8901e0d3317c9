# The Snakemake executor ignored `envvars`

- **Found by:** A model that tested 0.5.0.
- **Symptom:** A script used its default value, with exit code 0.
- **Cause:** No variable was passed to the task.
- **Fix:** Those in `--envvars`, and those whose value the command already contains, are passed. Any other that the Snakefile declares or sets refuses the workflow, because it can be a credential.
- **Cost:** Such workflows need `--envvars`.
- **Tests:** `test_executors_give_equal_files[envvars]`, `test_workflow_is_refused_before_it_runs`.
