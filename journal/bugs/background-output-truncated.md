# Output that passed through a background process was truncated

- **Found by:** A model acting as tester.
- **Symptom:** With `exec > >(tee run.log)`, accepted outputs were empty or short.
- **Cause:** The sandbox ended with the main process and killed the other writers. The resulting end of file counted as a complete
  output.
- **Fix:** A shell in the sandbox outlives a successful program until the node has read the output to its end.
- **Cost:** One more process per task. See also `background-process-fails-task.md`.
- **Rejected:** Dropping `--die-with-parent` would change how tasks are killed and measured. A `| cat` wrapper would copy all
  output.
- **Tests:** `test_background_output_truncated`, `output_ends_when_its_last_writer_closes_it`.
