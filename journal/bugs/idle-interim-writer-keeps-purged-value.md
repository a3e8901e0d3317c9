# A node that took over without writing kept a purged value

- **Found by** a model acting as tester: one orderly restart of the writer within about 10 s of a put, and a later purge. Releases 0.3.0 and 0.4.0 have it.
- **Cause:** a candidate or standby replays a replica's unsettled tail with its values, and settling only freed them. `list_former_writers` skips terms without writes.
  A standby could also keep an unsettled tail indefinitely.
- **Fix:** a shard of the owner erases another signer's values when they settle, also during recovery, and its tail's values when it is dropped.
  A node of the owner whose tail has values probes the members every 5 s, and fetches a later certified state without its tail.
  It erases only bytes that were already garbage.
- **Rejected, by reading:** truncating such a tail, which may be the last copy of a saved write; and asking every node of the owner to apply removals, which would make each index the whole lab.
- **Cost, not measured:** a checkpoint and one segment's compaction after a failover or a standby's refresh that replays values, and one more index transfer after a refresh under load.
- **Tests:** `test_idle_interim_writer_keeps_purged_value`, which fails on 0.4.0; `an_index_erases_only_the_settled_values_of_other_signers_also_after_a_restart`;
  and the scenario `purge_value_that_standby_replayed` (60 seeds).
