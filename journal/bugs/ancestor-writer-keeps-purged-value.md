# The writer of an ancestor kept a purged value

- **Found by** a model, as the remainder of [an earlier fix](interim-writer-keeps-purged-value.md).
- **Symptom:** a node wrote a value, the shard split or moved under another writer, and a later purge left the value in that node's segment.
- **Cause:** of an ancestor's writers, a successor asks only the signer of its base to apply removals.
- **Fix:** every other writer of the shard erases all its values when it applies the seal. So does a writer that discards its copy.
- **Rejected:** following every successor, which would make the writer of a lab's first shard index the whole lab.
- **Cost:** after such a seal, a former writer reads the shard's records once, and compacts the segments that still hold its values. Its later purges queue behind those reads.
  This was not measured. A shard with one writer costs nothing. Format 4 gains one event and one kind of queued release.
- **Limit, by reading:** a seal that an earlier release has applied erases nothing. A former writer that has kept its store under a new incarnation is not asked to apply removals, so it erases its values only at the next seal.
- **Tests:** `test_ancestor_writer_keeps_purged_value` and `an_erasure_of_freed_values_survives_a_restart_and_keeps_records_and_tail`. The scenario `purge_value_of_ancestor_writer` passes 0 of 16 seeds without the erasure at the seal, and 100 of 100 with it.
- **Follow-ups** remove both limits: [an earlier release](earlier-release-leaves-purged-value.md) and [a new incarnation](new-incarnation-keeps-purged-value.md).
- **First process test:** it also passed in 9 of 9 runs without the fix, because a purge soon after the split can still reach the former writer.
  It now expects the erasure before any purge.
