# A Snakemake rule could not run after a purge of the prefix

- **Found by:** A model that tested 0.5.0.
- **Symptom:** It failed with advice to pass `--name`, which the executor lacks.
- **Cause:** The submission named the completed job, whose files could not be restored.
- **Fix:** See `snakemake-forceall-runs-nothing.md`.
- **Cost:** The same.
- **Tests:** `test_forced_rule_runs_again[True]`.
