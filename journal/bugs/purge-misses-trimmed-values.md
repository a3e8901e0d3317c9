# A purge left the values of trimmed versions on all replicas

- **Found by** a model that tested 0.5.0.
- **Symptom:** retention expired and trimmed eight versions. Two minutes after a purge of the key, all five replicas still had their plain text.
- **Cause:** an expiry and a trim only freed the value, and a purge's walk ends at the trim point. Compaction waits until half of a segment is garbage.
- **Fix:** `free_link`, which every freed header passes, erases the value. A trim's erasure waits for the next checkpoint, which a purge causes. See [the decision](../erasure-of-freed-links.md).
- **Cost:** each segment that still stores a trimmed value is rewritten.
- **Limit:** nothing leads to the values that 0.5.0 has trimmed.
- **Tests:** `a_trimmed_value_is_erased_on_a_replica_and_on_a_writer_also_through_a_transfer` and `a_purge_erases_a_trimmed_value_before_the_checkpoint_of_the_trim_is_due`.
