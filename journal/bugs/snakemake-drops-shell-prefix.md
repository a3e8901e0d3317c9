# The Snakemake executor ignored `shell.prefix`

- **Found by:** A model that tested 0.5.0.
- **Symptom:** A rule ran in another time zone, with exit code 0.
- **Cause:** The task ran the bare command in a fixed shell.
- **Fix:** The prefix, suffix, executable, thread variables and a module's globals apply.
- **Cost:** The plugin reads two private members of `snakemake.shell`.
- **Tests:** `test_executors_give_equal_files[shell_prefix]`, `[shell_executable]`, `[module]`.
