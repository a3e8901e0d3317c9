# A Snakemake `update` output lost its contents

- **Found by:** A model that tested 0.5.0.
- **Symptom:** A rule that appends one line replaced the file with that line.
- **Cause:** Only `input` was uploaded. The executor also made no backup, so a failed rule deleted the file.
- **Fix:** An existing `update` output is an input too, and is backed up first.
- **Cost:** One upload and one local copy.
- **Tests:** `test_executors_give_equal_files[update]`, `[failed_update]`.
