# A result listed its input under an address that read another value

- **Found by:** a model that tested release 0.5.0.
- **Symptom:** The input was from a snapshot, and its key had been replaced. Reading the code showed the same for the addresses of saved files that a later job had replaced.
- **Cause:** An address has no version.
- **Fix:** Results have `input_version`. A listing of file addresses fails if one holds another value. See [the design](../job-result-integrity.md).
- **Tests:** `test_snapshot_input_has_current_address`, `test_listed_address_reads_file_of_another_job`.
- **Cost:** One listing per task. The results of a job whose files are replaced need a download.
