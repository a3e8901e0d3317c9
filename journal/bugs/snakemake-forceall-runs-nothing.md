# `snakemake --forceall` returned the previous output

- **Found by:** A model that tested 0.5.0.
- **Symptom:** A rule that draws random bytes gave the same ones twice.
- **Cause:** Equal options gave the id of the completed job.
- **Fix:** Each submission has a random output prefix, and so a new id.
- **Cost:** A restarted Snakemake no longer reuses a job of the interrupted run, and each run stores its outputs again.
- **Tests:** `test_forced_rule_runs_again[False]`.
