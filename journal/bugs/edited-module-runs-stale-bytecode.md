# Tasks ran the old bytecode of an edited module

- **Found by:** a model that tested release 0.5.0.
- **Symptom:** Two labs confirmed 0.1 where the edited source gives 0.5.
- **Cause:** A cache had recorded the archive's fixed time, and packing gave the edited source that time again.
- **Fix:** The archive omits such a cache. See [the design](../job-result-integrity.md).
- **Tests:** `test_edited_module_runs_stale_bytecode`.
- **Cost:** Only the affected environments get another job id.
