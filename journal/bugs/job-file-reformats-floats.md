# A job file's floats reached the task with other digits

- **Found by** a model acting as tester: `3.10` became `3.1`, and `1e-7` became `0.0000001`.
- **Cause:** the values were parsed and then printed.
- **Fix:** floats and dates keep their text, without underscores. Integers stay decimal. A table that is itself one argument or variable is still printed from its values.
- **Cost:** a job file whose text was changed now describes other tasks, so it gets another id. The earlier job keeps its id, and the text that it received selects it again.
  Resolving `3.10` to the job of `3.1` was rejected, because it would return results of other variables.
- **Test:** `floats_in_a_job_file_keep_their_digits`.
