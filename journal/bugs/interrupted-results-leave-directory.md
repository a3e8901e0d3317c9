# An interrupted `job results -o` left its staging directory for ever

- **Found by:** a model acting as tester.
- **Symptom:** After a killed download and a complete one, the output directory still held `.jesper-partial-*` with partial outputs.
- **Cause:** Only the command that had created a staging directory removed it.
- **Fix:** A command locks its staging directory, and removes those that are not locked.
- **Cost:** Where locks do not reach other hosts, one of two concurrent downloads into a directory can fail.
- **Test:** `test_interrupted_results_leave_directory`.
