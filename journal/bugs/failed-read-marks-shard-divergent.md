# A transient read error marked a shard as divergent

- **Found by:** A model acting as tester.
- **Symptom:** After 4 s of `ENOMEM`, the writer refused all writes with "two certified histories", also after a restart.
- **Cause:** A head hash that could not be read counted as a different one.
- **Fix:** A divergence needs a hash that was read. By reading, the other users of that hash only refuse or repeat a step.
- **Cost:** None.
- **Tests:** `test_failed_read_marks_shard_divergent`, and the scenario `fail_reads_of_old_heads`.
