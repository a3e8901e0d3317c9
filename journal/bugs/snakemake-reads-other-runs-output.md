# A Snakemake rule read another run's output

- **Found by:** A model that tested 0.5.0.
- **Symptom:** With two checkouts under one prefix, `cat table > report` gave the other one's table.
- **Cause:** The output prefix hashed the environment's path, so two jobs saved to one key, whose latest version was read.
- **Fix:** Each job has its own prefix, downloads read the job's own versions, and a task checks each input's SHA-256.
- **Cost:** One pass over the inputs.
- **Tests:** `test_rule_reads_the_output_of_its_own_run`.
