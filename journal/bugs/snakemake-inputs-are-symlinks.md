# Snakemake rules saw links in place of their inputs

- **Found by:** A model that tested 0.5.0.
- **Symptom:** `tar` archived links, and `find -type f` and `grep -r` found nothing, with exit code 0.
- **Cause:** The task linked each file of `/input` into its working directory.
- **Fix:** It copies them, with their modes, times, empty directories and relative links.
- **Cost:** One copy and one SHA-256 pass per input. Above 16 MiB of inputs a task needs `--scratch` space. A script must be executable, as it must locally.
- **Tests:** `test_executors_give_equal_files[inputs_are_regular_files]`.
